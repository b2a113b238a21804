package ingest

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/linkindex"
)

const (
	// maxBlockedVersionBytes is the size at which the versions that a request holds are checked.
	maxBlockedVersionBytes = 256 << 10
	// BlockCheckTimeout bounds the delay that an unavailable block list adds to a request.
	BlockCheckTimeout = 2 * time.Second
	// BlockRefreshBackoff is how long RefreshBlockList sends no request after a failure.
	BlockRefreshBackoff = 10 * time.Second
)

// RefreshBlockList reports whether the cached list has every block that began before the call.
func (h *Handler) RefreshBlockList(ctx context.Context) bool {
	failureTime := h.blockRefreshFailureTime.Load()
	if failureTime != nil && time.Since(*failureTime) < BlockRefreshBackoff {
		return false
	}
	readContext, cancel := context.WithTimeout(ctx, BlockCheckTimeout)
	defer cancel()
	_, err := h.index.ReadBlockFilter(readContext)
	if err != nil && ctx.Err() == nil {
		h.blockRefreshFailureTime.Store(new(time.Now()))
	}
	return err == nil
}

// blockedVersions holds the versions of one request that the cached block list matches. That
// list may be outdated, so a version is skipped only by a list that is read after it arrived.
type blockedVersions struct {
	index *linkindex.Index
	// handleVersion gets each version once it is checked.
	handleVersion func(held heldVersion, isBlocked bool) error

	versions  []heldVersion
	byteCount int
	// hasFailed is set once the list could not be read. No further version is then skipped.
	// The observer turns those that are blocked into tombstones.
	hasFailed bool
}

// heldVersion is a version with the number of links that its parser dropped.
type heldVersion struct {
	linkindex.Version
	droppedLinkCount int64
}

// addVersion passes held to handleVersion, at once unless it may be blocked.
func (b *blockedVersions) addVersion(ctx context.Context, held heldVersion) error {
	// A deletion passes, so that an older version cannot return once the block is removed.
	if b.hasFailed || held.IsDeletion() || !b.index.IsBlocked(held.GetURL()) {
		return b.handleVersion(held, false)
	}
	b.versions = append(b.versions, held)
	if b.byteCount += held.CountBytes(); b.byteCount < maxBlockedVersionBytes {
		return nil
	}
	return b.flushVersions(ctx)
}

// flushVersions checks all held versions against the current block list.
func (b *blockedVersions) flushVersions(ctx context.Context) error {
	if len(b.versions) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, BlockCheckTimeout)
	defer cancel()
	isBlocked, err := b.index.ReadBlockFilter(ctx)
	versions := b.versions
	b.versions, b.byteCount, b.hasFailed = nil, 0, err != nil
	for _, held := range versions {
		if err := b.handleVersion(held, !b.hasFailed && isBlocked(held.GetURL())); err != nil {
			return err
		}
	}
	return nil
}
