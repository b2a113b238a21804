package migration

import (
	"cmp"

	"github.com/cutwater/cutwater/proto/pb"
)

// Up to data directory version 4, an observed column had no registration timestamp.

// UnknownRegistrationTimestamp is that of a registration without a backfill whose release
// stored none. It is below each ack.
const UnknownRegistrationTimestamp = 1

// GetRegistrationTimestamp returns a timestamp below each ack of the registration of column.
// It returns zero if column is nil, or has none.
func GetRegistrationTimestamp(column *pb.ObservedColumn) uint64 {
	return cmp.Or(column.GetRegistrationTimestamp(), column.GetBackfillTimestamp())
}

// JoinRegistrationTimestamps returns the RegistrationTimestamp of two columns together. Either may be nil.
func JoinRegistrationTimestamps(first, second *pb.ObservedColumn) uint64 {
	if first.GetRegistrationTimestamp() == 0 && second.GetRegistrationTimestamp() == 0 {
		return 0
	}
	return GetEarliestRegistration(first, second)
}

// GetEarliestRegistration returns the least registration timestamp of the columns that are not nil, or zero.
func GetEarliestRegistration(columns ...*pb.ObservedColumn) (earliest uint64) {
	for _, column := range columns {
		if column != nil {
			timestamp := cmp.Or(GetRegistrationTimestamp(column), UnknownRegistrationTimestamp)
			earliest = min(cmp.Or(earliest, timestamp), timestamp)
		}
	}
	return earliest
}
