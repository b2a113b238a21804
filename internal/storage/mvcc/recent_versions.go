package mvcc

import "cmp"

// OmitVersionsThrough hides the versions at or below timestamp, so that no run or section is
// read that has only those. Values may depend on them, so only GetLatestCommit may follow.
func (r *Reader) OmitVersionsThrough(timestamp uint64) {
	r.err, r.span.AfterTimestamp = cmp.Or(r.err, r.iterator.Close()), timestamp
	r.iterator = r.view.NewIterator(r.span)
}
