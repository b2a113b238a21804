package rowcodec

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/proto/pb"
)

// MaxImportBatchCount is the number of timestamps that an import reserves below its own, for the
// counter deltas of its batches. They are about one second of the oracle's clock.
const MaxImportBatchCount = 1 << 28

// candidateTimestampBits keeps a candidate below each timestamp that is allocated after 1987.
const candidateTimestampBits = 57

// GetCandidateTimestamp returns the timestamp of a candidate: one of several values that an import
// has for a cell. It depends only on the shard's random key and on value, so a repeated candidate has
// the same engine key. Two different candidates of one cell collide with a probability of 2^-57,
// whoever has chosen them. The key is zero in a load that began before cluster version 8.
func GetCandidateTimestamp(key uint64, value []byte) uint64 {
	if key == 0 {
		return xxh3.Hash(value)>>(64-candidateTimestampBits) + 1
	}
	var buffer [sha256.Size]byte
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(buffer[:0], key))
	hash.Write(value)
	return binary.BigEndian.Uint64(hash.Sum(buffer[:0]))>>(64-candidateTimestampBits) + 1
}

// DecodeImport validates a command that came from a client, and returns its rows apart from the
// chunk. All rows must be in [start, end).
func DecodeImport(command *pb.ImportCommand, start, end []byte) (Batch, error) {
	if command.GetBatchNumber() >= MaxImportBatchCount {
		return nil, fmt.Errorf("batch_number is %d, expected less than %d", command.BatchNumber, MaxImportBatchCount)
	}
	rows, err := DecodeRows(command)
	if err == nil && len(rows) > 0 {
		_, err = rows.Validate(start, end)
	}
	if err != nil {
		return nil, err
	}
	return rows, ValidateChunk(command.GetChunk(), start, end)
}
