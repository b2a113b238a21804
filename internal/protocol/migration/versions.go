// Package migration has the versions of the stored formats, and the rules that interpret the records
// of earlier versions. It does no I/O. docs/internals/format.md says how to change a format.
package migration

// The versions of everything in a data directory that this release writes and reads. Each version
// includes the earlier ones, so an upgrade rewrites only the version. From MinClusterVersion on,
// they are cluster versions.
const (
	DirectoryVersion    = 9
	MinDirectoryVersion = 3
)

// The same for a backup directory. Version 2 added the manifest's partition, version 3 the encoded
// name and the registration timestamp of an observer, and version 4 the token of the snapshot.
// Version 5 may have the cells of cluster version 8.
const (
	BackupVersion    = 5
	MinBackupVersion = 1
)
