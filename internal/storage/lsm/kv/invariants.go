package kv

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
)

// checkDuplicates panics if an input has the current key with another value.
func (m *Merger) checkDuplicates() {
	for _, input := range m.inputs {
		if input.Entry == nil || !bytes.Equal(m.Key[input.SharedLength:], input.Suffix) {
			continue
		}
		if value, isLoaded := input.loadValue(); isLoaded && !bytes.Equal(m.Value, value) {
			invariants.Fail("key %q has the values %.100q and %.100q", m.Key, m.Value, value)
		}
	}
}

// checkOrder panics unless the current key, if any, follows previousKey and is within the bound.
func (m *Merger) checkOrder(previousKey []byte) {
	switch order := bytes.Compare(previousKey, m.Key); {
	case !m.HasEntry:
	case order > 0 || (order == 0 && !m.KeepsDuplicates):
		invariants.Fail("a merge returns key %q after key %q", m.Key, previousKey)
	case m.upper != nil && bytes.Compare(m.Key, m.upper) >= 0:
		invariants.Fail("a merge returns key %q, which is not below its bound %q", m.Key, m.upper)
	}
}
