package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestAppliedCommandsAreRecognizedByTermID(t *testing.T) {
	t.Parallel()
	r := &replica{state: &pb.CoordinatorState{}}
	hasCommand := func(termID, index uint64) bool {
		return r.hasAppliedCommand(&pb.TermCommand{TermId: termID, Index: index})
	}
	r.recordTermCommand(7, 10)
	r.recordTermCommand(7, 11)
	r.recordTermCommand(0, 12)
	r.recordTermCommand(8, 20)
	require.True(t, r.hasAppliedCommand(nil))
	require.True(t, hasCommand(7, 10))
	require.True(t, hasCommand(7, 11))
	require.False(t, hasCommand(7, 12), "the term continued after the copy")
	require.False(t, hasCommand(9, 5), "the term is unknown")

	for offset := range uint64(2 * trimmedTermCount) {
		r.recordTermCommand(100+offset, 100+offset)
	}
	require.True(t, hasCommand(7, 11))
	require.False(t, hasCommand(7, 12), "the term continued after the copy")
	require.False(t, hasCommand(9, 21), "the term is unknown")

	r.state.LastTermCommands = r.state.LastTermCommands[len(r.state.LastTermCommands)-trimmedTermCount:]
	require.True(t, hasCommand(7, 11), "the term precedes a trimmed list")
	require.False(t, hasCommand(9, 2*trimmedTermCount), "the term is unknown")
}
