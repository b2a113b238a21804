// Package disk tests I/O errors, power loss and full disks.
package disk
