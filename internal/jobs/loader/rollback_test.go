package loader

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/tokentest"
)

// Failure: the checkpoint of a response from after the rollback covers the lost records too.
func TestRollbackDuringLoadFailsLoad(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), formatLines(200_000))
	t.Run("with a checkpoint file", func(t *testing.T) { requireRollbackFailsLoad(t, path, path+".checkpoint") })
	t.Run("without one", func(t *testing.T) { requireRollbackFailsLoad(t, path, "") })
}

func requireRollbackFailsLoad(t *testing.T, path, checkpointPath string) {
	load, errLost := newTestLoad(path), errors.New("the commits are lost")
	load.CheckpointPath = checkpointPath
	lostCheckpoint := tokentest.NewToken(1, 5)
	send, nextCheckpoint := load.Send, lostCheckpoint
	load.Send = func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
		response, attemptCount, err := send(ctx, body)
		load.mutex.Lock()
		defer load.mutex.Unlock()
		response.Checkpoint, nextCheckpoint = nextCheckpoint, tokentest.NewToken(2, 6)
		return response, attemptCount, err
	}
	load.CheckCommits = func(_ context.Context, checkpoint client.Token) error {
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

// A bare timestamp cannot show that the index has the records.
func TestCheckpointFileWithBareTimestampsIsNotTrusted(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), formatLines(10))
	checkpointPath, token := path+".checkpoint", tokentest.NewToken(1, 5)
	countCommitted := func() int64 {
		load := newTestLoad(path)
		send := load.Send
		load.CheckpointPath, load.CheckCommits = checkpointPath, func(context.Context, client.Token) error { return nil }
		load.Send = func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
			response, attemptCount, err := send(ctx, body)
			response.Checkpoint = token
			return response, attemptCount, err
		}
		loader, err := Open(t.Context(), load.Config)
		require.NoError(t, err)
		summary, err := loader.Run(t.Context())
		require.NoError(t, errors.Join(err, loader.Close()))
		return summary.Committed
	}
	require.Equal(t, []int64{10, 0}, []int64{countCommitted(), countCommitted()})
	content, err := os.ReadFile(checkpointPath)
	require.NoError(t, err)
	writeFile(t, checkpointPath, strings.ReplaceAll(string(content), token.String(), "5"))
	require.Equal(t, []int64{10, 0}, []int64{countCommitted(), countCommitted()})
}
