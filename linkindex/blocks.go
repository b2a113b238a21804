package linkindex

import (
	"context"
	"log/slog"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
)

type (
	// Block names URLs that the index excludes, by a Kind and a Pattern. The pattern is a
	// normalized URL, or for BlockDomain a result of Index.GetDomain.
	Block = blocklist.Block
	// BlockKind says how a block matches URLs.
	BlockKind = blocklist.BlockKind
	// BlockState says whether a block has reached all pages.
	BlockState = blocklist.BlockState
	// BlockStatus is a Block with its State at one snapshot.
	BlockStatus = blocklist.BlockStatus
)

// The kinds and the states of a block. BlockRemoving matches no URL, but some links may still be hidden.
const (
	BlockURL    = blocklist.BlockURL
	BlockPrefix = blocklist.BlockPrefix
	BlockDomain = blocklist.BlockDomain

	BlockApplying = blocklist.BlockApplying
	BlockActive   = blocklist.BlockActive
	BlockRemoving = blocklist.BlockRemoving
)

// MaxBlocks bounds the list that every worker and gateway reads after each change to it.
const MaxBlocks = blocklist.MaxBlocks

var (
	// ErrInvalidBlock reports a malformed block, or one past MaxBlocks.
	ErrInvalidBlock = blocklist.ErrInvalidBlock
	// ErrBlockSuperseded reports a call of AddBlock or RemoveBlock that a call of the other has
	// overtaken. It may have had its effect on some pages.
	ErrBlockSuperseded = blocklist.ErrBlockSuperseded
)

// ListBlocks returns all blocks, by kind and pattern.
func ListBlocks(ctx context.Context, reader client.Reader) ([]BlockStatus, error) {
	return blocklist.ListBlocks(ctx, reader)
}

// CheckBlockState fails with ErrBlockSuperseded unless block has expectedState at the snapshot
// of reader. The state of a block that does not exist is empty.
func CheckBlockState(ctx context.Context, reader client.Reader, block Block, expectedState BlockState) error {
	return blocklist.CheckBlockState(ctx, reader, block, expectedState)
}

// AddBlock returns once every matching page is a tombstone, and every link to a matching
// URL is hidden. From then on, the same happens to each new version as it is indexed. The
// call is safe to repeat, and MaintainBlocks completes one that is interrupted. It fails with
// an *observer.BlockedError if an affected page is quarantined, and the block then stays
// BlockApplying until that page is repaired.
func (x *Index) AddBlock(ctx context.Context, block Block) error {
	return x.sweeper.AddBlock(ctx, block)
}

// RemoveBlock is the inverse of AddBlock, except that pages return only when they are
// ingested again. It has no effect on a block that does not exist.
func (x *Index) RemoveBlock(ctx context.Context, block Block) error {
	return x.sweeper.RemoveBlock(ctx, block)
}

// MaintainBlocks keeps IsBlocked current, and completes the calls of AddBlock and
// RemoveBlock that were interrupted in any process, until ctx ends. Every gateway runs it.
func (x *Index) MaintainBlocks(ctx context.Context, logger *slog.Logger) {
	x.sweeper.MaintainBlocks(ctx, logger)
}

// FollowBlockList keeps the cached block list current until ctx ends. A process that runs
// Observer needs that list to go on indexing while the list's shard is unavailable.
func (x *Index) FollowBlockList(ctx context.Context) {
	x.blocks.FollowBlockList(ctx)
}

// IsBlocked reports whether a block that this Index has last read matches url, a normalized
// URL. It sends no request, and the block may have been removed since: confirm a match with
// ReadBlockFilter before dropping a version. The observer removes any version that passes.
func (x *Index) IsBlocked(url string) bool {
	return x.blocks.IsBlocked(url)
}

// ReadBlockFilter returns a function that reports whether a normalized URL was blocked at one
// instant during the call. That function is not safe for concurrent use.
func (x *Index) ReadBlockFilter(ctx context.Context) (isBlocked func(url string) bool, err error) {
	return x.blocks.ReadBlockFilter(ctx)
}
