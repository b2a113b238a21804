package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
)

// A restore or an initial load takes many steps, between which the cluster may be replaced or rolled
// back. So the caller passes an ImportAttempt to each. RunImportStep checks it against one timeline,
// and the shards refuse the writes of the step in any other, since a process may pause after its check.

// ImportAttempt identifies one restore or initial load of one cluster, and what its holder has seen
// of it. The zero value has seen nothing.
type ImportAttempt struct {
	// Timestamp is that of the import.
	Timestamp client.Timestamp
	// Checkpoint covers the writes that the holder relies on.
	Checkpoint client.Token
}

// importFence restricts the requests of one step.
type importFence struct {
	timeline *routing.Timeline
	// isInherited is set if the attempt is of an ancestor of timeline, and the import is incomplete.
	isInherited bool
}

// RunImportStep calls step with a client whose imports take effect only in the current timeline. It
// fails with ErrRestoreRefused if the cluster may lack what attempt covers, and with
// client.ErrUnavailable if a timeline began during the call, which may then be repeated.
func (c *Client) RunImportStep(ctx context.Context, options RestoreOptions, attempt ImportAttempt, step func(*Client) error) error {
	timeline, err := c.router.ConfirmTimeline(ctx)
	if err != nil {
		return err
	}
	fenced := *c
	fenced.fence = &importFence{timeline: timeline}
	if err = fenced.checkAttempt(ctx, options, attempt); err == nil && c.router.GetTimeline().ID == timeline.ID {
		err = step(&fenced)
	}
	current, confirmErr := c.router.ConfirmTimeline(ctx)
	switch {
	case confirmErr == nil && current.ID != fenced.fence.timeline.ID:
		return newTimelineChangeError()
	case err != nil:
		return err
	default:
		return confirmErr
	}
}

func newTimelineChangeError() error {
	return fmt.Errorf("%w: a new timeline began during a step of the import; repeat the step", client.ErrUnavailable)
}

func (c *Client) checkAttempt(ctx context.Context, options RestoreOptions, attempt ImportAttempt) error {
	err := c.cluster.CheckToken(ctx, attempt.Checkpoint)
	if !errors.Is(err, client.ErrTimelineMismatch) {
		c.fence.isInherited = !attempt.Checkpoint.IsZero() && !attempt.Checkpoint.HasSameTimeline(c.cluster.GetTimeline().NewToken(1))
		return err
	}
	// FinishRestore starts a history, which rejects all earlier tokens.
	state, err := c.getMetadataState(ctx, options)
	if err != nil || (state.GetBackupId() == options.BackupID && state.Timestamp == uint64(attempt.Timestamp) && c.fence.timeline.GetHistoryStart() >= state.Timestamp) {
		return err
	}
	return fmt.Errorf("%w: the cluster was replaced or rolled back, and may have lost what this command has sent; run the command again", ErrRestoreRefused)
}

// CheckUnrecordedImports fails with client.ErrTimelineMismatch if a timeline has begun since the attempt
// of RunImportStep was created. Chunks that have no restore record may then be lost.
func (c *Client) CheckUnrecordedImports() error {
	if c.fence != nil && c.fence.isInherited {
		return fmt.Errorf("%w: a new timeline began during the restore; list its receipts again, and repeat each step without one", client.ErrTimelineMismatch)
	}
	return nil
}

// NewImportAttempt returns an attempt that covers all that the current step of RunImportStep has read
// or written. The import must have begun.
func (c *Client) NewImportAttempt(ctx context.Context, options RestoreOptions) (ImportAttempt, error) {
	state, err := c.getMetadataState(ctx, options)
	if err != nil {
		return ImportAttempt{}, err
	}
	checkpoint, err := c.cluster.CheckpointCommits(ctx, c.cluster.GetTimeline())
	return ImportAttempt{client.Timestamp(state.GetTimestamp()), checkpoint}, err
}

// GetImportTimelineID returns the ID of the timeline of RunImportStep, or nil outside of it.
func (c *Client) GetImportTimelineID() []byte {
	if c.fence == nil {
		return nil
	}
	return c.fence.timeline.ID[:]
}

// followImportHistory moves the fence to the history that the import at timestamp has started.
func (c *Client) followImportHistory(ctx context.Context, timestamp uint64) error {
	if c.fence == nil {
		return nil
	}
	if _, err := c.router.AllocateTimestamp(ctx); err != nil {
		return err
	}
	timeline := c.router.GetTimeline()
	if timeline.GetHistoryStart() != timestamp {
		return newTimelineChangeError()
	}
	c.fence.timeline = timeline
	return nil
}
