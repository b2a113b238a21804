package diskspace

// shortage is a cause that makes a disk full, whatever its available bytes. The values are bits.
type shortage uint32

const (
	fewInodes shortage = 1 << iota
	exceededQuota
	unknownFreeSpace
)

func (s shortage) String() string {
	switch {
	case s&fewInodes != 0:
		return "the file system has too few free inodes"
	case s&exceededQuota != 0:
		return "a quota of the file system is exceeded"
	case s&unknownFreeSpace != 0:
		return "the free space of the file system cannot be read"
	default:
		return ""
	}
}

// GetShortage returns why the disk is full whatever its available bytes, or "" if it is not.
func (b *Budget) GetShortage() string { return shortage(b.shortages.Load()).String() }

// setShortage logs attributes when cause begins. The caller holds the mutex.
func (b *Budget) setShortage(cause shortage, isPresent bool, attributes ...any) {
	if !isPresent {
		b.shortages.And(^uint32(cause))
	} else if b.shortages.Or(uint32(cause))&uint32(cause) == 0 {
		b.logger.Warn("the disk counts as full, since "+cause.String(), attributes...)
	}
}
