package mvcc

import (
	"slices"

	"github.com/cutwater/cutwater/internal/storage/lsm"
)

// expander holds the versions of one column from a patch on, until its bases have followed. Those are
// at most MaxPatchCount + 1, however many versions the column keeps.
type expander struct {
	// versions has the newest first. The elements past its length keep their buffers.
	versions        []heldVersion
	key, spareValue []byte
}

type heldVersion struct {
	timestamp uint64
	kind      kind
	value     []byte
	// isBaseOnly is set if only the held patches need the version.
	isBaseOnly bool
}

func (e *expander) holdVersion(key dataKey, value []byte, isBaseOnly bool) {
	e.versions = slices.Grow(e.versions, 1)[:len(e.versions)+1]
	held := &e.versions[len(e.versions)-1]
	*held = heldVersion{key.getTimestamp(), key.getKind(), append(held.value[:0], value...), isBaseOnly}
}

// emitVersions expands the held patches, and emits the versions that are still needed then.
func (e *expander) emitVersions(columnPrefix []byte, emit lsm.Visitor) error {
	// A chain with an invalid patch stays as it is: its reads fail, and other rows are collected.
	isExpanded := e.expandPatches()
	for _, held := range e.versions {
		if held.isBaseOnly && isExpanded {
			continue
		}
		e.key = appendVersion(append(e.key[:0], columnPrefix...), held.timestamp, held.kind)
		if err := emit(e.key, held.value); err != nil {
			return err
		}
	}
	e.versions = e.versions[:0]
	return nil
}

// expandPatches stops at a patch that does not apply to the preceding version, and returns false.
func (e *expander) expandPatches() bool {
	var base []byte
	for index := range slices.Backward(e.versions) {
		held := &e.versions[index]
		if held.kind == kindPatch {
			value, err := storedPatch(held.value).applyTo(e.spareValue, base)
			if err != nil {
				return false
			}
			held.kind, held.value, e.spareValue = kindExpanded, value, held.value
		}
		base = held.value
	}
	return true
}
