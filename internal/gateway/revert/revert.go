// Package revert keeps the progress of a revert in the cluster, so that any gateway can continue it.
package revert

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/plan"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// The record of a job is never deleted, so that a repetition revokes no later crawl.
	rowPrefix = "revert/"
	// The pin of a job is a named feed, which outlives its last step by resumeTimeout.
	pinPrefix     = api.RevertPinPrefix
	resumeTimeout = 24 * time.Hour
)

// ErrSuperseded reports a step whose api.RevertOptions.Start is not that of the stored progress.
var ErrSuperseded = errors.New("another command has restarted this revert, or the cluster was restored or recovered; " +
	LossAdvice + "; otherwise run the command again, without --restart")

// Progress is the state of a job between two steps.
type Progress struct {
	api.RevertSummary
	RestartID  string `json:"restart_id,omitempty"`
	NextRow    []byte `json:"next_row"`
	IsComplete bool   `json:"complete,omitempty"`
	// LastStep is the argument of the last AddStep.
	LastStep linkindex.RevertResult `json:"-"`
}

// AddStep adds the result of the step that began at p.NextRow.
func (p *Progress) AddStep(result linkindex.RevertResult) {
	countByAction := map[linkindex.RevertAction]*int64{
		linkindex.RevertRestored: &p.Restored, linkindex.RevertRemoved: &p.Removed, linkindex.RevertKept: &p.Kept, linkindex.RevertBlocked: &p.Blocked,
	}
	for _, page := range result.Pages {
		*countByAction[page.Action]++
	}
	p.NextRow, p.LastStep = []byte(result.NextRow), result
}

// Job is all requests with the same target, filter, commit limit and partition.
type Job struct {
	cluster *client.Client
	options api.RevertOptions
	// All partitions have the same planName.
	name, planName string
}

// NewJob returns the job of options, whose filter is normalized.
func NewJob(cluster *client.Client, indexID client.Timestamp, options api.RevertOptions) *Job {
	identity := fmt.Appendf(nil, "%s %s %q %q %q", indexID, options.To.Timestamp(), options.BackupID, options.Domain, options.URLPrefix)
	if options.CommittedThrough != 0 {
		identity = fmt.Appendf(identity, " through %s ", options.CommittedThrough)
	}
	planName := fmt.Sprintf("%.12x", sha256.Sum256(fmt.Append(identity, options.Partition.GetCount())))
	return &Job{cluster, options, fmt.Sprintf("%s.%d", planName, options.Partition.Index+1), planName}
}

// GetRows returns the rows [startRow, endRow) of the job's partition, which may be empty.
func (j *Job) GetRows(ctx context.Context) (startRow, endRow string, _ error) {
	startRow, endRow = linkindex.Filter{Domain: j.options.Domain, URLPrefix: j.options.URLPrefix}.GetPageRows()
	partition := j.options.Partition
	if partition.IsWhole() {
		return startRow, endRow, nil
	}
	// The plan is kept for as long as the snapshot options.To is readable.
	shares, err := plan.LoadOrStore(ctx, j.cluster, plan.Kind{Name: "revert", PlansPerJob: 1}, j.planName, func() ([]plan.Span, error) {
		pieces, err := j.cluster.CutRange(ctx, client.Range{Table: linkindex.PageTable, Start: startRow, End: endRow}, partition.Count)
		return plan.JoinPieces(pieces, partition.Count), err
	})
	if err != nil || partition.Index >= len(shares) {
		return "", "", err
	}
	return string(shares[partition.Index].Start), string(shares[partition.Index].End), nil
}

func (j *Job) getKey() client.Key {
	return client.Key{Table: linkindex.MetadataTable, Row: rowPrefix + j.name, Column: "v"}
}

func (j *Job) readProgress(ctx context.Context, reader client.Reader) (progress Progress, _ error) {
	cell, err := reader.Get(ctx, j.getKey())
	if err == nil && cell.Exists {
		err = json.Unmarshal(cell.Value, &progress)
	}
	return progress, err
}

// Begin returns the stored progress, after storing that of a new start if necessary. A dry run stores nothing.
func (j *Job) Begin(ctx context.Context, index *linkindex.Index) (Progress, error) {
	for {
		start, err := j.cluster.NewSnapshot(ctx)
		if err != nil {
			return Progress{}, err
		}
		progress, err := j.beginAt(ctx, index, start)
		// If the timeline of start has ended, the error says nothing about the snapshots of the job.
		if !errors.Is(err, client.ErrSnapshotTooOld) || !errors.Is(j.cluster.CheckToken(ctx, start.Token()), client.ErrTimelineMismatch) {
			return progress, err
		}
	}
}

func (j *Job) beginAt(ctx context.Context, index *linkindex.Index, start *client.Snapshot) (Progress, error) {
	stored, err := j.readProgress(ctx, start)
	if err == nil && !j.options.Start.IsZero() && j.options.Start != stored.Snapshot {
		err = ErrSuperseded
	}
	if err != nil || (!stored.Snapshot.IsZero() && (j.options.RestartID == "" || j.options.RestartID == stored.RestartID)) {
		return stored, err
	}
	if j.options.RestartID == "" {
		indexIDs, err := index.ListIDs(ctx)
		if err == nil {
			err = j.checkEarlierHistories(ctx, start, indexIDs)
		}
		if err != nil {
			return Progress{}, err
		}
	}
	if !j.options.IsDryRun {
		if err := index.RecordID(ctx); err != nil {
			return Progress{}, err
		}
	}
	progress := Progress{RevertSummary: api.RevertSummary{Snapshot: start.Token()}, RestartID: j.options.RestartID}
	release, err := j.PinSnapshots(ctx, progress)
	if err != nil {
		return Progress{}, err
	}
	defer release()
	if err := j.cluster.CommitCheckpoint(ctx, start); err != nil {
		return Progress{}, err
	}
	// A restart replaces the earlier attempt, whatever steps that has run meanwhile.
	return j.replaceProgress(ctx, progress, func(current Progress) bool { return current.Snapshot == stored.Snapshot })
}

// CheckAttempt fails with ErrSuperseded unless the stored attempt is that of progress. transaction
// then commits only before a restart.
func (j *Job) CheckAttempt(ctx context.Context, transaction client.ReadWriter, progress Progress) error {
	stored, err := j.readProgress(ctx, transaction)
	if err == nil && stored.Snapshot != progress.Snapshot {
		return ErrSuperseded
	}
	transaction.LockForRead(j.getKey())
	return err
}

// GetOldestToken returns the older of the snapshots that the steps read.
func (j *Job) GetOldestToken(progress Progress) client.Token {
	if j.options.To.IsZero() {
		return progress.Snapshot
	}
	return j.options.To
}

// PinSnapshots fails with client.ErrSnapshotTooOld unless the steps can read their snapshots until release.
func (j *Job) PinSnapshots(ctx context.Context, progress Progress) (release func(), _ error) {
	oldest, err := j.cluster.OpenSnapshot(ctx, j.GetOldestToken(progress))
	if err != nil {
		return nil, err
	}
	return oldest.Pin(client.WithPinPurpose(ctx, "a revert job"))
}

// SaveProgress replaces previous by next, and returns the stored progress. That is another request's
// if it has replaced previous first, so each step is counted once. It fails with ErrSuperseded after a restart.
func (j *Job) SaveProgress(ctx context.Context, previous, next Progress) (Progress, error) {
	stored, err := j.replaceProgress(ctx, next, func(current Progress) bool {
		return current.Snapshot == previous.Snapshot && string(current.NextRow) == string(previous.NextRow) && current.IsComplete == previous.IsComplete
	})
	if err == nil && stored.Snapshot != previous.Snapshot {
		err = ErrSuperseded
	}
	return stored, err
}

func (j *Job) replaceProgress(ctx context.Context, next Progress, isReplaceable func(current Progress) bool) (stored Progress, err error) {
	if j.options.IsDryRun {
		return next, nil
	}
	if !next.IsComplete {
		if err := j.renewDurablePin(ctx, next); err != nil {
			return stored, err
		}
	}
	_, err = j.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) (err error) {
		stored, err = j.readProgress(ctx, transaction)
		if err != nil || !isReplaceable(stored) {
			return err
		}
		encoded, err := json.Marshal(next)
		stored = next
		transaction.Set(j.getKey(), encoded)
		return err
	})
	return stored, err
}

func (j *Job) renewDurablePin(ctx context.Context, progress Progress) error {
	oldest, err := j.cluster.OpenSnapshot(ctx, j.GetOldestToken(progress))
	if err != nil {
		return err
	}
	maxLag := resumeTimeout + max(time.Since(oldest.Timestamp().Time()), 0).Round(time.Hour)
	if _, err = admin.New(j.cluster).CreateFeedAt(ctx, pinPrefix+j.name, maxLag, oldest); errors.Is(err, admin.ErrFeedExpired) {
		if err = j.ReleaseDurablePin(ctx); err == nil {
			_, err = admin.New(j.cluster).CreateFeedAt(ctx, pinPrefix+j.name, maxLag, oldest)
		}
	}
	return err
}

// ReleaseDurablePin follows the last step.
func (j *Job) ReleaseDurablePin(ctx context.Context) error {
	_, err := admin.New(j.cluster).DeleteFeed(ctx, pinPrefix+j.name)
	return err
}
