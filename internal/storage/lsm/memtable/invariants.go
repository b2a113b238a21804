package memtable

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
)

// checkNextKey panics unless the precondition of Builder.AddNext holds.
func checkNextKey(previousKey, key []byte, sharedLength int) {
	if bytes.Compare(previousKey, key) >= 0 || !bytes.HasPrefix(previousKey, key[:sharedLength]) {
		invariants.Fail("key %q is not above key %q, or does not share %d bytes with it", key, previousKey, sharedLength)
	}
}
