// Package nonce generates the identifiers on whose uniqueness a safety property depends.
//
// The state of math/rand is in the memory of the process, so a process that resumes from a VM
// snapshot repeats its values. crypto/rand reads the kernel's generator, which Linux 5.18 and later
// reseeds when the VM generation ID changes.
package nonce

import (
	"crypto/rand"
	"encoding/binary"
)

// New returns a random value other than zero.
func New() uint64 {
	var encoded [8]byte
	_, _ = rand.Read(encoded[:]) // It never fails.
	return max(binary.LittleEndian.Uint64(encoded[:]), 1)
}
