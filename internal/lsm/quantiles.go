package lsm

// bytesPerQuantile is a few blocks, since a quantile is only known to within one.
const bytesPerQuantile = 16 << 10

// ListQuantileKeys returns up to maxCount sorted keys, each of which starts a row, and about
// an equal part of the runs' byteCount bytes.
func (r Runs) ListQuantileKeys(schema *Schema, maxCount int) (keys [][]byte, byteCount int64, err error) {
	byteCount = r.summarize().Total.ByteCount
	spans, err := r.sampleRows(schema, min(maxCount, 1+int(byteCount/bytesPerQuantile)))
	for _, span := range spans {
		keys = append(keys, span.lower)
	}
	return keys, byteCount, err
}
