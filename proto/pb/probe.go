package pb

import "iter"

const valuesPerProbeEntry = 7

// ProbeEntry is the heartbeat of one group in a Probe. LeaderID and FollowerID are
// replica IDs.
type ProbeEntry struct {
	GroupID, LeaderID, FollowerID, Term, Commit uint64
	// In a reply, these describe the last entry of the follower, if that is of Term.
	LastIndex, LastChecksum uint64
}

// AppendEntry adds an entry to the probe.
func (p *Probe) AppendEntry(entry ProbeEntry) {
	p.Entries = append(p.Entries, entry.GroupID, entry.LeaderID, entry.FollowerID, entry.Term, entry.Commit, entry.LastIndex, entry.LastChecksum)
}

// ListEntries yields the entries of the probe.
func (p *Probe) ListEntries() iter.Seq[ProbeEntry] {
	return func(yield func(ProbeEntry) bool) {
		for values := p.Entries; len(values) >= valuesPerProbeEntry; values = values[valuesPerProbeEntry:] {
			if !yield(ProbeEntry{GroupID: values[0], LeaderID: values[1], FollowerID: values[2], Term: values[3], Commit: values[4], LastIndex: values[5], LastChecksum: values[6]}) {
				return
			}
		}
	}
}
