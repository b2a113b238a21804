package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestContextAddsToWriteOptions(t *testing.T) {
	options := WriteOptions{IsPaced: true}
	require.Equal(t, options, options.addContextOptions(t.Context()))
	require.Equal(t, WriteOptions{IsPaced: true, IsBulk: true}, options.addContextOptions(WithBulkPriority(t.Context())))
	require.Equal(t, WriteOptions{IsPaced: true, UsesDiskReserve: true}, options.addContextOptions(WithDiskReserve(t.Context())))
}
