// Package diskspace measures the disk space of a node, and keeps a part of it preallocated.
//
// The headroom is what a node needs to free space by itself: log entries for deletions, a flush,
// and the rewrite of its largest file. It is preallocated, and a write takes from it only what the
// file system lacks. The reserve, which includes the headroom, is the space that clients cannot fill.
// The estimated output of the memtables and of the observers' backlog is preallocated too.
//
// If another program takes all free space, each write releases from the file BALLAST what it needs,
// and each deleted file refills it. A program that keeps taking all that is freed can shrink the
// headroom until only reads remain. A file system that cannot preallocate, or a copy of the
// directory, has a headroom only while that much is free. A follower that has used up its headroom
// drops appends, and counts as unavailable.
//
// The empty files in SPARE_INODES are the same for inodes. A disk with few free inodes, an exceeded
// quota or an unreadable free space rejects clients' writes as a full one does. With few inodes,
// each flush or compaction writes a single file, and leaves the last inodes to the log.
package diskspace
