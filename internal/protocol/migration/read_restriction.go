package migration

// ReadRestriction refuses a read to the clients of earlier releases once the cluster has reached
// MinVersion. It stops the operations that begin with that read, whose writes are like any other.
type ReadRestriction struct {
	MinVersion uint32
	// If Row is set, the read is a get of that cell. Otherwise it is a scan of only Column, or of its changes.
	Table, Row, Column string
	// OnlyIfPartitioned allows the scans that select no partition.
	OnlyIfPartitioned bool
	// Operations names what the client cannot do, in the error.
	Operations string
}
