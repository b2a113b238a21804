package lsm

// bytesPerQuantile is a few blocks, since a quantile is only known to within one.
const bytesPerQuantile = 16 << 10

// ListQuantileKeys returns up to maxCount sorted keys, each of which starts a row, and about
// an equal part of the runs' byteCount bytes.
func (r Runs) ListQuantileKeys(schema *Schema, maxCount int) (keys [][]byte, byteCount int64, err error) {
	byteCount = r.summarize().Total.ByteCount
	// Runs overlap and are sampled one by one, so a quantile needs several samples.
	spans, err := r.sampleRows(schema, samplesPerPart*min(maxCount, 1+int(byteCount/bytesPerQuantile)))
	for index := 0; index < len(spans); index += samplesPerPart {
		keys = append(keys, spans[index].lower)
	}
	return keys, byteCount, err
}
