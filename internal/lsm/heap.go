package lsm

import "bytes"

// entry is the key and value at a cursor, which are valid until it moves.
type entry struct{ key, value []byte }

// seekTarget selects the keys [key, upper). A nil upper is no bound.
type seekTarget struct {
	key, upper []byte
	// group is nil unless those keys are all in that group.
	group     []byte
	groupHash uint64
}

// cursor is a position in one run. Both methods report whether it has an entry.
type cursor interface {
	seek(target *seekTarget) bool
	advance() bool
}

type heapItem struct {
	*entry
	cursor cursor
}

// mergingHeap merges cursors into one ascending sequence of distinct keys, whose
// current entry is items[0].
type mergingHeap struct {
	items []heapItem
	// second is the index of the lesser child of the root, or zero if unknown. Most
	// keys come from the same run as the key before, which then costs one comparison.
	second int
	// hasEqualKeys is set once a comparison has found two. The heap cannot order two
	// equal keys without having compared them, so until then it has no duplicates.
	hasEqualKeys bool
	previousKey  []byte
}

func (h *mergingHeap) isLess(first, second *entry) bool {
	order := bytes.Compare(first.key, second.key)
	if order == 0 {
		h.hasEqualKeys = true
	}
	return order < 0
}

// build orders the items.
func (h *mergingHeap) build() {
	h.second, h.hasEqualKeys = 0, false
	for index := len(h.items)/2 - 1; index >= 0; index-- {
		h.siftDown(index)
	}
}

func (h *mergingHeap) siftDown(index int) {
	items := h.items
	item := items[index]
	for child := 2*index + 1; child < len(items); child = 2*index + 1 {
		if child+1 < len(items) && h.isLess(items[child+1].entry, items[child].entry) {
			child++
		}
		if !h.isLess(items[child].entry, item.entry) {
			break
		}
		items[index], index = items[child], child
	}
	items[index] = item
}

// advance moves to the next distinct key.
func (h *mergingHeap) advance() {
	if !h.hasEqualKeys {
		h.advanceFirst()
		return
	}
	h.previousKey = append(h.previousKey[:0], h.items[0].key...)
	for len(h.items) > 0 && bytes.Equal(h.items[0].key, h.previousKey) {
		h.advanceFirst()
	}
}

func (h *mergingHeap) advanceFirst() {
	items := h.items
	if !items[0].cursor.advance() {
		last := len(items) - 1
		items[0], h.items, h.second = items[last], items[:last], 0
		items = h.items
	}
	if len(items) < 2 {
		return
	}
	if h.second == 0 {
		h.second = 1
		if len(items) > 2 && h.isLess(items[2].entry, items[1].entry) {
			h.second = 2
		}
	}
	if h.isLess(items[h.second].entry, items[0].entry) {
		items[0], items[h.second] = items[h.second], items[0]
		h.siftDown(h.second)
		h.second = 0
	}
}
