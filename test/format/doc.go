// Package format tests that this release reads the data directories and backups in
// testdata, which earlier releases wrote, and that it refuses newer ones. docs/internals/format.md
// says when to add a fixture.
package format
