package raftlog

// Tail names the durable end of one history of a Log.
//
// A salt is random, and only the process that started a segment appends to it. So two
// copies of a directory that have each been opened never share a tail, even if their
// segments have the same numbers and lengths.
type Tail struct {
	// Salt is that of the last segment, or zero if there is none. Length is that of the
	// segment's durable prefix.
	Salt, Length uint64
	// NextSalt, if not zero, is that of a segment that is about to become the last. A crash
	// may leave either.
	NextSalt uint64
	// IsTruncated is set if Open has recovered less than MarkTail had recorded.
	IsTruncated bool
}

// Continues reports whether t, which Open has recovered, has all that was durable at
// recorded, and has not been opened by another process since.
func (t Tail) Continues(recorded Tail) bool {
	return t.Salt != 0 && ((t.Salt == recorded.Salt && t.Length >= recorded.Length) || t.Salt == recorded.NextSalt)
}

// A TailRecorder keeps the tail of a Log outside its directory. Its first call has the
// tail that Open has recovered. Each later one comes before the writes that it covers are
// visible to a reader or returned from. An error fails the Log.
type TailRecorder func(Tail) error

// WithTailRecorder has the Log report its tail to recorder.
func WithTailRecorder(recorder TailRecorder) Option {
	return func(l *Log) { l.tailRecorder = recorder }
}

// recordTail must be called while l.tail describes the last segment.
func (l *Log) recordTail(nextSalt uint64) error {
	if l.tailRecorder == nil {
		return nil
	}
	tail := Tail{Length: uint64(l.tail.syncedLength), NextSalt: nextSalt, IsTruncated: l.tail.isTruncated}
	if len(l.segments) > 0 {
		tail.Salt = l.getLastSegment().salt
	}
	return l.tailRecorder(tail)
}
