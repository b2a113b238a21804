package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"regexp"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/revert"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	revertPagesPath   = "/v1/revert/pages"
	revertAdvice      = "revert to a backup instead, with 'cutwater revert --from-backup D'"
	maxRestartIDBytes = 64
)

var divisionPattern = regexp.MustCompile(`^[^:]{1,128}:[^:]{1,64}$`)

// revertStep runs the next step of a revert, and adds it to progress.
type revertStep func(step linkindex.Revert, options api.RevertOptions, progress *revert.Progress) error

func (s *jobService) handleRevert(ctx context.Context, incoming *request) (any, error) {
	return s.continueRevert(ctx, incoming, func(step linkindex.Revert, options api.RevertOptions, progress *revert.Progress) error {
		if options.To.IsZero() {
			return nil
		}
		earlier, err := s.cluster.OpenSnapshot(ctx, options.To)
		if err != nil {
			return err
		}
		result, err := s.index.RevertToSnapshot(ctx, step, earlier)
		progress.AddStep(result)
		return err
	})
}

func (s *jobService) handleRevertPages(ctx context.Context, incoming *request) (any, error) {
	var body api.RevertPagesRequest
	if err := json.Unmarshal(incoming.restoreBody, &body); err != nil {
		return nil, newInvalidRequestError("request body is not the expected JSON: %v", err)
	} else if body.Pages == nil {
		// A misspelled field must not remove every page.
		return nil, newInvalidRequestError(`request body has no field "pages"`)
	}
	return s.continueRevert(ctx, incoming, func(step linkindex.Revert, _ api.RevertOptions, progress *revert.Progress) error {
		if len(progress.NextRow) > 0 && string(body.StartRow) > string(progress.NextRow) {
			return newInvalidRequestError("field start_row is %.120q, which skips the rows from %.120q", body.StartRow, progress.NextRow)
		}
		if step.StartRow = max(step.StartRow, string(body.StartRow)); step.StartRow < string(body.EndRow) {
			pages := slices.DeleteFunc(body.Pages, func(page linkindex.StoredPage) bool { return string(page.Row) < string(progress.NextRow) })
			step.NotModifiedRecords = slices.DeleteFunc(body.NotModifiedRecords, func(record linkindex.StoredNotModifiedRecord) bool {
				return string(record.Row) < string(progress.NextRow)
			})
			step.BackupTimestamp = body.BackupTimestamp
			result, err := s.index.RevertToPages(ctx, step, pages, string(body.EndRow))
			if errors.Is(err, linkindex.ErrInvalidRevert) {
				return newInvalidRequestError("%v", err)
			} else if err != nil {
				return err
			}
			progress.AddStep(result)
		}
		progress.IsComplete = body.IsLast && max(step.StartRow, string(progress.NextRow)) >= string(body.EndRow)
		return nil
	})
}

func (s *jobService) getRevertOptions(
	ctx context.Context, incoming *request,
) (api.RevertOptions, linkindex.Filter, error) {
	to, toErr := incoming.getSnapshotToken("to", revertAdvice)
	start, startErr := incoming.getSnapshotToken("snapshot", revert.LossAdvice+"; otherwise run the revert again")
	isDryRun, dryRunErr := incoming.getBool("dry_run")
	partition, partitionErr := incoming.getPartition()
	backupIndexID, indexErr := incoming.getTimestamp("backup_index_id")
	committedThrough, limitErr := incoming.getCommitLimit()
	filter, filterErr := s.getFilter(ctx, incoming)
	options := api.RevertOptions{
		To: to, BackupID: incoming.parameters.Get("backup"), Domain: filter.Domain, URLPrefix: filter.URLPrefix,
		BackupIndexID: backupIndexID, Partition: partition, Start: start, RestartID: incoming.parameters.Get("restart"), IsDryRun: isDryRun,
		Division: incoming.parameters.Get("division"), CommittedThrough: committedThrough,
	}
	err := cmp.Or(toErr, startErr, dryRunErr, partitionErr, indexErr, limitErr, filterErr, filter.Validate())
	switch {
	case err != nil:
	case to.IsZero() == (options.BackupID == ""):
		err = newInvalidRequestError("expected exactly one of the parameters to and backup")
	case to.IsZero() && !partition.IsWhole():
		err = newInvalidRequestError("parameter partition requires parameter to")
	case len(options.RestartID) > maxRestartIDBytes:
		err = newInvalidRequestError("parameter restart has %d bytes; the limit is %d", len(options.RestartID), maxRestartIDBytes)
	case incoming.parameters.Has("division") && !divisionPattern.MatchString(options.Division):
		err = newInvalidRequestError("parameter division is %.100q, which does not match %s", options.Division, divisionPattern)
	case incoming.parameters.Has("cursor") && !isDryRun:
		err = newInvalidRequestError("parameter cursor requires dry_run=true")
	case incoming.parameters.Has("domain"):
		if _, nameErr := domain.NormalizeName(incoming.parameters.Get("domain")); nameErr != nil {
			err = newInvalidRequestError("parameter domain: %v", nameErr)
		}
	}
	return options, filter, err
}

func (s *jobService) continueRevert(ctx context.Context, incoming *request, runStep revertStep) (any, error) {
	options, filter, err := s.getRevertOptions(ctx, incoming)
	if err != nil {
		return nil, err
	}
	// A restore replaces the index ID, and brings the records of the earlier index. A new timestamp reveals it.
	if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
		return nil, err
	}
	if err := s.index.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := s.checkAncestor(ctx, options.BackupIndexID); err != nil {
		return nil, err
	}
	if err := s.index.CheckCommitLimit(ctx, options.CommittedThrough); err != nil {
		return nil, err
	}
	job := revert.NewJob(s.cluster, s.index.GetCreationTimestamp(), options)
	if err := job.CheckDivision(ctx); err != nil {
		return nil, explainRevertError(err, options)
	}
	var progress revert.Progress
	if !incoming.parameters.Has("cursor") {
		progress, err = job.Begin(ctx, s.index)
	} else if cursor, err := base64.RawURLEncoding.DecodeString(incoming.parameters.Get("cursor")); err != nil || json.Unmarshal(cursor, &progress) != nil || progress.Snapshot.IsZero() {
		return nil, newInvalidRequestError("parameter cursor is not that of an earlier response")
	}
	wasComplete := progress.IsComplete
	if err == nil && !wasComplete {
		progress, err = s.runRevertStep(ctx, job, progress, options, runStep)
	}
	if err == nil && progress.IsComplete && !options.IsDryRun {
		err = s.finishRevert(ctx, job)
	}
	if err != nil {
		return nil, explainRevertError(err, options)
	}
	startRow, endRow := filter.GetPageRows()
	response := api.RevertResponse{
		RevertSummary: progress.RevertSummary, IsComplete: progress.IsComplete, WasComplete: wasComplete, NextRow: []byte(max(startRow, string(progress.NextRow))), EndRow: []byte(endRow),
		StartRow: []byte(startRow), MissingRows: progress.LastStep.MissingRows,
	}
	if options.IsDryRun {
		var cursor []byte
		cursor, err = json.Marshal(progress)
		response.Pages, response.Cursor = progress.LastStep.Pages, base64.RawURLEncoding.EncodeToString(cursor)
	}
	return response, err
}

// checkAncestor accepts zero, the ID of this index, and those of its recorded ancestors.
func (s *jobService) checkAncestor(ctx context.Context, backupIndexID client.Timestamp) error {
	if backupIndexID == 0 {
		return nil
	}
	indexIDs, err := s.index.ListIDs(ctx)
	if err == nil && !slices.Contains(indexIDs, backupIndexID) {
		return newInvalidRequestError("the backup is of index %s, from which this one, %s, does not descend according to its records; "+
			"--accept-other-index removes all selected pages that the backup lacks", backupIndexID, s.index.GetCreationTimestamp())
	}
	return err
}

func (s *jobService) runRevertStep(
	ctx context.Context, job *revert.Job, previous revert.Progress, options api.RevertOptions, runStep revertStep,
) (revert.Progress, error) {
	release, err := job.PinSnapshots(ctx, previous)
	if err != nil {
		return previous, err
	}
	defer release()
	// The operator needs time to read a dry run, or to undo the revert.
	defer s.cursorPins.extendJobPin(job.GetOldestToken(previous).Timestamp())
	step := linkindex.Revert{Filter: linkindex.Filter{Domain: options.Domain, URLPrefix: options.URLPrefix}, CommittedThrough: options.CommittedThrough, IsDryRun: options.IsDryRun}
	step.CheckAttempt = func(transaction client.ReadWriter) error { return job.CheckAttempt(ctx, transaction, previous) }
	if step.Start, err = s.cluster.OpenSnapshot(ctx, previous.Snapshot); err != nil {
		return previous, err
	}
	next := previous
	startRow, endRow, err := job.GetRows(ctx)
	if step.StartRow, step.EndRow = max(startRow, string(previous.NextRow)), endRow; step.StartRow < endRow {
		err = runStep(step, options, &next)
	}
	if err != nil {
		return previous, err
	}
	if len(next.LastStep.MissingRows) > 0 {
		return next, nil
	}
	next.IsComplete = next.IsComplete || string(next.NextRow) >= endRow
	return job.SaveProgress(ctx, previous, next)
}

// finishRevert makes default queries show the revert.
func (s *jobService) finishRevert(ctx context.Context, job *revert.Job) error {
	now, err := s.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(job.ReleaseDurablePin(ctx), s.raiseFloor(ctx, now))
}

func explainRevertError(err error, options api.RevertOptions) error {
	switch {
	case errors.Is(err, revert.ErrOtherDivision):
		return newInvalidRequestError("%v", err)
	case errors.Is(err, revert.ErrEarlierHistory):
		return newError(api.CodeSnapshotTooOld, "%v", err)
	case errors.Is(err, revert.ErrSuperseded):
		return newError(api.CodeSuperseded, "%v", err)
	case !errors.Is(err, client.ErrSnapshotTooOld):
		return err
	case options.To.IsZero():
		return newError(api.CodeSnapshotTooOld, "the snapshot at which this revert began is no longer retained (%v); %s", err, revert.RestartAdvice)
	default:
		return newError(api.CodeSnapshotTooOld, "the snapshot %s is past the retention (%v); %s", options.To, err, revertAdvice)
	}
}
