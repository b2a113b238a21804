package table

// A columnar block stores each entry as four strings: the group of its key, the tail, which is the
// key between the group and the version, the version, and the value. It stores each distinct tail,
// version and value once. journal/decisions/block-format.md has the measurements.
//
//	payload: control column | text column
//	column:  stored length << 1 | 1 if compressed: uvarint | bytes, or a MinLZ block of them
//	control: entry count, length of the version text: uvarints | flags | version text | numbers
//
// An entry has one byte of flags, and takes its uvarints from the numbers in the order group, tail,
// version, value. A new group, tail or version is the lengths of the prefix and of the suffix that
// it shares with that of the previous entry, and a literal for the rest. A new value is a literal.
// A literal is a length in the numbers, and that many bytes of the text or the version text.
const (
	// flagNewGroup is set unless the group is that of the previous entry.
	flagNewGroup = 1 << 0

	tailModeMask = 3 << 1
	tailNew      = 0 << 1
	// tailSuccessor is the tail that last followed the previous entry's.
	tailSuccessor = 1 << 1
	// tailIndexed has the tail's index in the numbers.
	tailIndexed = 2 << 1

	// flagVersion is set unless the version is the last one of the tail. The numbers then have
	// its index, or zero and a new version.
	flagVersion = 1 << 3

	// The high bits are valueNew, valueIndexed with the value's index in the numbers, or its
	// distance from the end of the block's distinct values.
	valueModeShift = 4
	valueNew       = 0
	valueIndexed   = 15
)

// These bound what a point read decodes, however well the entries compress. A block ends once it
// has reached one of them.
const (
	maxBlockEntryCount = 2048
	maxBlockGroupCount = 256
	// Whole keys and values reach at most maxBlockExpansion times the size limit of the columns.
	maxBlockExpansion  = 6
	maxBlockEntryBytes = 384 << 10
)

// A block stores its first key twice, once as its separator. So a block with a long first key has
// columns of firstKeyFactor times that key, up to maxLongKeyBlockBytes.
const (
	firstKeyFactor       = 4
	maxLongKeyBlockBytes = maxBlockEntryBytes / maxBlockExpansion
)

// EstimateRepeatedKeyBytes returns the space that blocks take to repeat the prefixes that keys share,
// for entries that have entryBytes with whole keys. It is an upper bound for keys of up to 16 KiB,
// except that blocks that end by the size of their values add up to that size.
func EstimateRepeatedKeyBytes(entryBytes int64) int64 {
	return 2 * entryBytes / (firstKeyFactor * maxBlockExpansion)
}

// extendBuffer lengthens *buffer, and returns the added bytes. Unlike an append of a slice, it stores
// no pointer unless the buffer grows, and so needs no write barrier.
func extendBuffer(buffer *[]byte, length int) []byte {
	start := len(*buffer)
	if length > cap(*buffer)-start {
		*buffer = append(*buffer, make([]byte, length)...)
	}
	*buffer = (*buffer)[:start+length]
	return (*buffer)[start:]
}

// tailPrediction has the indexes of the tail that last followed a tail, and of its last version.
type tailPrediction struct{ successor, version uint16 }
