//go:build !linux

package node

func (systemFile) startReadAhead(_, _ int64) bool { return false }

func (systemFile) isUncached(int64) bool { return false }
