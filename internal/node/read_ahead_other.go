//go:build !linux

package node

func (systemFile) isUncached(int64) bool { return false }
