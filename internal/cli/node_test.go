package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

// Failure: the coordinator blocks in its first log record, or once it has been elected.
func TestCoordinatorServesWhileItsLogIsBlocked(t *testing.T) {
	t.Parallel()
	address, dataDirectory := findFreeAddress(t), t.TempDir()
	logReader, logWriter := io.Pipe()
	nodeContext, stopNode := context.WithCancelCause(context.Background())
	go func() {
		defer logWriter.Close()
		Run(nodeContext, []string{"coordinator", "--listen", address, "--data-dir", dataDirectory}, nil, io.Discard, logWriter)
	}()
	cluster, err := client.Open(client.Config{Coordinators: []string{address}})
	require.NoError(t, err)
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	_, allocationError := cluster.AllocateTimestamp(ctx)

	stopNode(errors.New("hangup signal received"))
	var log strings.Builder
	_, err = io.Copy(&log, logReader)
	require.NoError(t, errors.Join(allocationError, err))
	require.Contains(t, log.String(), `msg="coordinator leads"`)
	require.Contains(t, log.String(), `msg=stopped cause="hangup signal received"`)
}
