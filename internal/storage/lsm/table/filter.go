package table

import (
	"slices"
)

// A filter is a Bloom filter that keeps the bits of one group in one cache line.
// It passes about 1% of absent groups with minFilterBitsPerGroup, and 0.1% with the maximum.
type filter []byte

const (
	filterLineBytes  = 64
	filterProbeCount = 5
	// Within these limits a filter has one bit for each dataBytesPerFilterBit, so large rows get more.
	minFilterBitsPerGroup, maxFilterBitsPerGroup = 11, 20
	dataBytesPerFilterBit                        = 16
)

func appendFilter(buffer []byte, hashes []uint64, dataBytes int) []byte {
	bitCount := min(max(dataBytes/dataBytesPerFilterBit, len(hashes)*minFilterBitsPerGroup), len(hashes)*maxFilterBitsPerGroup)
	start := len(buffer)
	length := (bitCount/(8*filterLineBytes) + 1) * filterLineBytes
	buffer = slices.Grow(buffer, length)[:start+length]
	clear(buffer[start:])
	for _, hash := range hashes {
		line := filter(buffer[start:]).getLine(hash)
		for range filterProbeCount {
			line[hash>>3%filterLineBytes] |= 1 << (hash % 8)
			hash >>= 9
		}
	}
	return buffer
}

// getLine uses the top 16 bits of hash, and the probes use the lowest 45.
func (f filter) getLine(hash uint64) *[filterLineBytes]byte {
	return (*[filterLineBytes]byte)(f[(hash>>48)*uint64(len(f)/filterLineBytes)>>16*filterLineBytes:])
}

func (f filter) mayContain(hash uint64) bool {
	line := f.getLine(hash)
	for range filterProbeCount {
		if line[hash>>3%filterLineBytes]&(1<<(hash%8)) == 0 {
			return false
		}
		hash >>= 9
	}
	return true
}
