// Package table is the format of run files, and the directory that holds them. No other package
// knows their blocks, compression, indexes or Bloom filters.
//
// # Format
//
// The file block.go has the layout of a run file, and columnar.go that of a data block. A Bloom
// filter has lines of 64 bytes, and five bits in one line for the XXH64 of each key group. A key
// group is a row key up to its first byte 0 or 1, so a filter also serves a scan of one target's
// links.
//
// A file's ID is the big-endian XXH3-128 of the bytes that its builder wrote. A copy of only some
// sections keeps the ID, with a bitmap of those. A file of directory version 6 or earlier gets
// eight zero bytes and eight random ones. Such files therefore differ on all replicas until a
// compaction replaces them.
package table
