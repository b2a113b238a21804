package cli

import (
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestSplitBytesBelowMinimumIsRefused(t *testing.T) {
	t.Parallel()
	var splitBytes int64
	command := &cobra.Command{}
	addStoreTuningFlags(command, &splitBytes, new(int64), new(int))
	require.ErrorContains(t, command.ParseFlags([]string{"--split-bytes=2"}), "at least 1MiB")
	require.NoError(t, command.ParseFlags([]string{"--split-bytes=1MiB"}))
	require.EqualValues(t, 1<<20, splitBytes)
}
