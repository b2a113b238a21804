package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestAppliedCommandsAreRecognizedByTermID(t *testing.T) {
	t.Parallel()
	s := Load(&pb.CoordinatorState{}, 1)
	hasCommand := func(termID, index uint64) bool {
		return s.HasAppliedCommand(&pb.TermCommand{TermId: termID, Index: index})
	}
	s.recordTermCommand(7, 10)
	s.recordTermCommand(7, 11)
	s.recordTermCommand(0, 12)
	s.recordTermCommand(8, 20)
	require.True(t, s.HasAppliedCommand(nil))
	require.True(t, hasCommand(7, 10))
	require.True(t, hasCommand(7, 11))
	require.False(t, hasCommand(7, 12), "the term continued after the copy")
	require.False(t, hasCommand(9, 5), "the term is unknown")

	for offset := range uint64(2 * trimmedTermCount) {
		s.recordTermCommand(100+offset, 100+offset)
	}
	require.True(t, hasCommand(7, 11))
	require.False(t, hasCommand(7, 12), "the term continued after the copy")
	require.False(t, hasCommand(9, 21), "the term is unknown")

	s.stored.LastTermCommands = s.stored.LastTermCommands[len(s.stored.LastTermCommands)-trimmedTermCount:]
	require.True(t, hasCommand(7, 11), "the term precedes a trimmed list")
	require.False(t, hasCommand(9, 2*trimmedTermCount), "the term is unknown")
}
