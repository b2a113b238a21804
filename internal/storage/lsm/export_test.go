package lsm

const MaxSkippedKeys = maxSkippedKeys

func (it *Iterator) CountFileCursors() int { return len(it.fileCursors) }
