// Package raftlog stores the Raft logs of all groups of a node in one sequence
// of segment files, so that one fsync serves them all.
//
// Each Write appends one checksummed record to the last segment. An index in
// memory maps entries to file offsets, and Open rebuilds it from the segments' indexes
// and by replaying the last few segments.
// The oldest segment is recycled once no stored entry needs it; if a
// few entries would keep it, they are copied to the last segment first.
//
// The package assumes that a crash leaves each 512-byte sector with either its
// old or its new content. Sectors that were not synced may persist in any order.
//
// # Format
//
// A log is a CONTROL file and numbered segments. Integers of fixed width are little-endian, and
// checksums are CRC-32C.
//
//	CONTROL: "cwrlog01" | first segment uint32 | last segment uint32 |
//	         closed length uint32 | checksum uint32 | tail mark
//
// The closed length is zero unless the node stopped cleanly. The tail mark may be missing. It is
// synced before an edit of the catalog takes effect, and before a group of one or two voters
// acknowledges an entry. A last segment that ends before it has lost writes. The files segment.go,
// chunk.go, segment_index.go and tail_mark.go have the other layouts.
//
// A record's payload is a sequence of operations, each a byte and uvarint operands. A chunk has its
// length before it, as a uint32. The first record of a segment restates every group, so replay can
// start at any segment.
//
//	 1  select the log that later operations change   group, replica
//	 2  remove it
//	 3  reset it                                      term, index
//	 4  append                                        entry count, chunk
//	 5  set the hard state                            term, vote, commit
//	 6  truncate                                      index
//	 7  declare entries of another segment            term, first index, count
//	 8  relocate entries                              extent count, (entry count, chunk)...
//	 9  set the checksum of the last dropped entry    index, entry checksum
//	10  locate the previous segment's live chunks     length, segment index
//
// An entry is a pb.Command, a pb.CoordinatorCommand, or a Raft ConfChange or ConfChangeV2. Unless
// it is empty or precedes directory version 6, it ends with its entry checksum as protobuf field
// 2047: the XXH64 of the bytes before it, seeded with the term's previous entry checksum or zero.
package raftlog
