package linkindex

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// revertCandidate is a page whose versions may differ. An absent version is empty.
type revertCandidate struct {
	// Action stays empty if the versions are the same.
	RevertedPage
	row                      string
	earlierValue, startValue []byte
	isBlocked                bool
	// isNotModifiedRecord says that the values are not-modified records.
	isNotModifiedRecord bool
}

func (c *revertCandidate) getKey() client.Key {
	if c.isNotModifiedRecord {
		return client.Key{Table: PageTable, Row: c.row, Column: NotModifiedColumn}
	}
	return client.Key{Table: PageTable, Row: c.row, Column: SourceColumn}
}

func (c *revertCandidate) newMalformedStartError(cause error) error {
	return fmt.Errorf("%w; run 'cutwater verify --repair', and restart the revert", &MalformedRowError{Key: c.getKey(), Cause: cause})
}

// replacement is the version that a revert writes.
type replacement struct {
	candidate *revertCandidate
	action    RevertAction
	value     []byte
	// header is the version without its links.
	header *crawl.Change
}

// getStartTime returns the time after which a record is future-dated. The timestamps stay ahead after
// a fault of the oracle's clock, and an earlier time only keeps more pages from expiry.
func (s *revertStep) getStartTime() time.Time {
	// A repetition takes the start of the original run, so that the replayed crawls count as they did then.
	return slices.MinFunc([]time.Time{cmp.Or(s.CommittedThrough, s.Start.Timestamp()).Time(), time.Now()}, time.Time.Compare)
}

// buildReplacement returns nil if the page needs no change. Its rank depends on startsAtVersion8,
// so that a step which is repeated after an upgrade does not win over a later revert.
func (c *revertCandidate) buildReplacement(startTime time.Time, startsAtVersion8 bool) (_ *replacement, err error) {
	var earlier, revoked *crawl.Change
	if len(c.startValue) > 0 {
		if revoked, err = schema.DecodeOriginalPage(c.URL, c.startValue); err != nil {
			return nil, c.newMalformedStartError(err)
		}
	}
	action := RevertRestored
	if len(c.earlierValue) > 0 {
		// The observer hides the links that are blocked now.
		if earlier, err = schema.DecodeOriginalPage(c.URL, c.earlierValue); err != nil {
			return nil, fmt.Errorf("%w: earlier version of page %s: %w", ErrInvalidRevert, c.URL, err)
		}
	} else if revoked == nil || revoked.DeletionReason == crawl.DeletionReverted {
		return nil, nil
	} else {
		earlier, action = newRevertedTombstone(revoked), RevertRemoved
	}
	if c.isBlocked && earlier.Kind != crawl.KindDeleted {
		action = RevertBlocked
		if earlier, err = schema.BuildBlockTombstone(c.URL, c.earlierValue); err != nil {
			return nil, fmt.Errorf("%w: earlier version of page %s: %w", ErrInvalidRevert, c.URL, err)
		}
	}
	if revoked != nil {
		// The new revocation also covers the fetches that lost to those of both versions.
		hiddenThrough := slices.MaxFunc([]time.Time{earlier.Revocation.GetHiddenThrough(), revoked.Revocation.GetHiddenThrough()}, time.Time.Compare)
		if isSameFetch(earlier, revoked) {
			if crawl.CompareRanks(earlier, revoked) <= 0 && !hiddenThrough.After(revoked.Revocation.GetHiddenThrough()) {
				return nil, nil
			}
			// Only the revocation changes, so the tombstone of a former block must not replace the content.
			if earlier.DeletionReason == crawl.DeletionBlocked && !c.isBlocked {
				current := *revoked
				current.InheritRevocation(earlier)
				earlier = &current
			}
		}
		// Below cluster version 8, only an ingested export has a mark, which the new revocation may inherit.
		if earlier.Revoke(revoked); startsAtVersion8 || earlier.Revocation.IsMarked() {
			if earlier.Revocation.FetchedAt.After(startTime) {
				hiddenThrough = earlier.Revocation.FetchedAt
			}
			earlier.Revocation.MarkHiddenFetches(hiddenThrough)
		}
	}
	value, _, err := schema.EncodeValidatedPage(earlier)
	if err != nil {
		return nil, fmt.Errorf("%w: earlier version of page %s: %w", ErrInvalidRevert, c.URL, err)
	}
	earlier.Links = nil
	return &replacement{c, action, value, earlier}, nil
}

func newRevertedTombstone(page *crawl.Change) *crawl.Change {
	return &crawl.Change{URL: page.URL, FetchedAt: page.FetchedAt, Revision: page.Revision, Revocation: page.Revocation, Kind: crawl.KindDeleted, DeletionReason: crawl.DeletionReverted}
}

// isSameFetch reports whether current is earlier apart from a revocation that is no lower, or is the
// version whose content a block had erased in earlier.
func isSameFetch(earlier, current *crawl.Change) bool {
	if earlier.DeletionReason == crawl.DeletionBlocked {
		if !schema.HasSameFetch(earlier, current) || (current.Kind == crawl.KindDeleted && current.DeletionReason != crawl.DeletionBlocked) {
			return false
		} else if earlier.ErasedDigest == "" || (current.Kind == crawl.KindDeleted && current.ErasedDigest == "") {
			// Without a digest, only the fetch time and the revision identify the erased version.
			return true
		}
		blocked, err := schema.BuildBlockTombstone(current.URL, schema.EncodePage(current))
		return err == nil && schema.HasSameErasedDigest(earlier, blocked)
	}
	unrevoked := *current
	unrevoked.Revocation = earlier.Revocation
	return crawl.CompareRanks(earlier, current) <= 0 && crawl.CompareVersions(earlier, &unrevoked) == 0
}

// isStored reports whether the stored version, which has the rank of r, is r or its form under
// a block. Another revert of the same version writes the same rank.
func (r *replacement) isStored(ctx context.Context, reader client.Reader, summary client.Cell) (bool, error) {
	if bytes.Equal(summary.Value, r.value) {
		return true, nil
	}
	cells, err := reader.BatchGet(ctx, []client.Key{summary.Key})
	if err == nil {
		err = schema.ReadDigests(ctx, reader, cells)
	}
	if err != nil {
		return false, err
	}
	stored, err := schema.DecodeOriginalPage(r.header.URL, cells[0].Value)
	if err != nil {
		return false, &MalformedRowError{Key: summary.Key, Cause: err}
	}
	expected, err := schema.DecodeOriginalPage(r.header.URL, r.value)
	return err == nil && isSameFetch(stored, expected), err
}

// revertBatch sets the actions of batch, whose candidates are of one column. It returns a timestamp at
// which their source versions are committed, or zero.
func (s *revertStep) revertBatch(ctx context.Context, batch []revertCandidate) (timestamp client.Timestamp, err error) {
	if batch[0].isNotModifiedRecord {
		err = s.revertRecords(ctx, batch)
	} else {
		timestamp, err = s.revertSourceVersions(ctx, batch)
	}
	if len(batch) == 1 || !slices.ContainsFunc([]error{client.ErrTooLarge, client.ErrTooLargeForDisk}, func(target error) bool { return errors.Is(err, target) }) {
		return timestamp, err
	}
	first, err := s.revertBatch(ctx, batch[:len(batch)/2])
	if err == nil {
		timestamp, err = s.revertBatch(ctx, batch[len(batch)/2:])
	}
	return max(first, timestamp), err
}

func (s *revertStep) revertSourceVersions(ctx context.Context, batch []revertCandidate) (timestamp client.Timestamp, _ error) {
	replacements, err := s.buildReplacements(ctx, batch)
	if err == nil && len(replacements) > 0 {
		err = indexwait.RetryWhileTooOld(ctx, func() (err error) {
			timestamp, err = s.writeReplacements(ctx, replacements)
			return err
		})
	}
	return timestamp, err
}

func listCandidateKeys(batch []revertCandidate) []client.Key {
	keys := make([]client.Key, len(batch))
	for index := range batch {
		keys[index] = batch[index].getKey()
	}
	return keys
}

// limitBatchRead makes a read of more than revertBatchBytes fail, unless revertBatch cannot split batch.
func limitBatchRead(ctx context.Context, batch []revertCandidate) context.Context {
	if len(batch) == 1 {
		return ctx
	}
	return client.WithBatchReadLimit(ctx, revertBatchBytes)
}

// readEarlierValues does nothing if the candidates have them already.
func (s *revertStep) readEarlierValues(ctx context.Context, batch []revertCandidate) error {
	if s.earlier == nil {
		return nil
	}
	cells, err := s.earlier.BatchGet(limitBatchRead(ctx, batch), listCandidateKeys(batch))
	if err == nil {
		err = schema.ReadDigests(ctx, s.earlier, cells)
	}
	for index, cell := range cells {
		batch[index].earlierValue = cell.Value
	}
	return err
}

// readStartDigests completes the start values that are tombstones of blocks.
func (s *revertStep) readStartDigests(ctx context.Context, batch []revertCandidate) error {
	cells := make([]client.Cell, len(batch))
	for index := range batch {
		cells[index] = client.Cell{Key: batch[index].getKey(), Value: batch[index].startValue}
	}
	err := schema.ReadDigests(ctx, s.Start, cells)
	for index, cell := range cells {
		batch[index].startValue = cell.Value
	}
	return err
}

func (s *revertStep) buildReplacements(ctx context.Context, batch []revertCandidate) (replacements []*replacement, _ error) {
	if s.earlier != nil {
		// The step bounds only its start values.
		defer func() {
			for index := range batch {
				batch[index].earlierValue = nil
			}
		}()
	}
	if err := s.readEarlierValues(ctx, batch); err != nil {
		return nil, err
	}
	if err := s.readStartDigests(ctx, batch); err != nil {
		return nil, err
	}
	startsAtVersion8, err := s.index.isVersion8Snapshot(ctx, s.Start)
	if err != nil {
		return nil, err
	}
	for index := range batch {
		if built, err := batch[index].buildReplacement(s.getStartTime(), startsAtVersion8); err != nil {
			return nil, err
		} else if built != nil {
			replacements = append(replacements, built)
		}
	}
	return replacements, nil
}

func (s *revertStep) checkAttempt(transaction client.ReadWriter) error {
	if s.CheckAttempt == nil || s.IsDryRun {
		return nil
	}
	return s.CheckAttempt(transaction)
}

// writeReplacements writes each version that outranks the stored one. A crawler's write conflicts
// with at most one attempt, since the page is kept from then on.
func (s *revertStep) writeReplacements(ctx context.Context, replacements []*replacement) (timestamp client.Timestamp, _ error) {
	keys := make([]client.Key, len(replacements))
	for index, page := range replacements {
		keys[index] = page.candidate.getKey()
	}
	commitTimestamp, err := s.index.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		if err := s.checkAttempt(transaction); err != nil {
			return err
		}
		cells, err := schema.ReadSummaryCells(ctx, transaction, keys)
		var decoder schema.PageDecoder
		for index, cell := range cells {
			page, stored := replacements[index], &crawl.Change{}
			if cell.Exists {
				if err := decoder.ReadSummary(page.header.URL, cell.Value); err != nil {
					return &MalformedRowError{Key: cell.Key, Cause: err}
				}
				stored = decoder.GetChange(page.header.URL)
			}
			page.candidate.Action = page.action
			switch order := crawl.CompareRanks(page.header, stored); {
			case order < 0, order > 0 && exceedsCommitLimit(cell, s.CommittedThrough):
				page.candidate.Action = RevertKept
			case order == 0:
				if isStored, err := page.isStored(ctx, transaction, cell); err != nil {
					return err
				} else if !isStored {
					page.candidate.Action = RevertKept
				} else if !s.IsDryRun {
					// An earlier attempt of the step has written it.
					timestamp = max(timestamp, cell.Timestamp)
				}
			case !s.IsDryRun:
				transaction.Set(keys[index], page.value)
			}
		}
		return err
	})
	return max(timestamp, commitTimestamp), err
}
