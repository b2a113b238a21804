package loader

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the checkpoint of a response from after the rollback covers the lost records too.
func TestRollbackDuringLoadFailsLoad(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), formatLines(200_000))
	load, errLost := newTestLoad(path), errors.New("the commits are lost")
	load.CheckpointPath = path + ".checkpoint"
	lostCheckpoint := client.Timestamp(pb.GetNextTaggedTimestamp(1, 1))
	send, nextCheckpoint := load.Send, lostCheckpoint
	load.Send = func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
		response, attemptCount, err := send(ctx, body)
		load.mutex.Lock()
		defer load.mutex.Unlock()
		response.Checkpoint, nextCheckpoint = nextCheckpoint, lostCheckpoint+1
		return response, attemptCount, err
	}
	load.CheckCommits = func(_ context.Context, checkpoint client.Timestamp) error {
		if checkpoint == lostCheckpoint {
			return errLost
		}
		return nil
	}
	loader, err := Open(t.Context(), load.Config)
	require.NoError(t, err)
	_, err = loader.Run(t.Context())
	require.ErrorIs(t, err, errLost)
	require.NoError(t, loader.Close())
}
