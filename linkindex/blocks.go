package linkindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
)

// A block acts on pages, not on queries. The observer replaces both versions of a blocked
// page by a tombstone, and sets aside the links of other pages to it (blocks_rewrite.go).
// So the views remain a function of the indexed versions, and only a query that follows
// redirects needs the blocks.
// A sweep notifies the observer of the pages that were indexed earlier (blocks_sweep.go), once no
// transaction with an older block list can commit (blocks_fence.go).

// BlockKind says how a block matches URLs.
type BlockKind string

// The kinds of block.
const (
	BlockURL    BlockKind = "url"
	BlockPrefix BlockKind = "url_prefix"
	BlockDomain BlockKind = "domain"
)

// Block names URLs that the index excludes.
type Block struct {
	Kind BlockKind
	// Pattern is a normalized URL, or for BlockDomain a result of Index.GetDomain.
	Pattern string
}

// BlockState says whether a block has reached all pages.
type BlockState string

// The states of a block.
const (
	BlockApplying BlockState = "applying"
	BlockActive   BlockState = "active"
	// BlockRemoving matches no URL, but some links may still be hidden.
	BlockRemoving BlockState = "removing"
)

// BlockStatus is a block at one snapshot.
type BlockStatus struct {
	Block
	State BlockState
}

// MaxBlocks bounds the list that every worker and gateway reads after each change to it.
const MaxBlocks = 10_000

// ErrInvalidBlock reports a malformed block, or one past MaxBlocks.
var ErrInvalidBlock = errors.New("invalid block")

// ErrBlockSuperseded reports a call of AddBlock or RemoveBlock that a call of the other has
// overtaken. It may have had its effect on some pages.
var ErrBlockSuperseded = errors.New("a concurrent request has reversed the change")

// blockListVersionKey is written by every transaction that changes the state of a block.
var blockListVersionKey = client.Key{Table: blockTable, Row: "version", Column: "version"}

// storedBlock is a cell of blockTable. Its row is the kind, a space and the pattern. Its
// value is the state, sweepTable and sweepRow, separated by spaces.
type storedBlock struct {
	BlockStatus
	// The sweep continues at sweepRow of sweepTable. Both are empty once it has notified all pages.
	sweepTable, sweepRow string
	timestamp            client.Timestamp
}

func (b Block) buildKey() client.Key {
	return client.Key{Table: blockTable, Row: string(b.Kind) + " " + b.Pattern, Column: valueColumn}
}

func (b *storedBlock) writeCell(transaction client.ReadWriter) {
	transaction.Set(b.buildKey(), []byte(string(b.State)+" "+b.sweepTable+" "+b.sweepRow))
}

// decodeBlockCell returns an empty State for an absent cell.
func decodeBlockCell(cell client.Cell) (storedBlock, error) {
	kind, pattern, _ := strings.Cut(cell.Row, " ")
	state, cursor, _ := strings.Cut(string(cell.Value), " ")
	stored := storedBlock{BlockStatus: BlockStatus{Block{BlockKind(kind), pattern}, BlockState(state)}, timestamp: cell.Timestamp}
	stored.sweepTable, stored.sweepRow, _ = strings.Cut(cursor, " ")
	if err := stored.validatePattern(); err != nil {
		return stored, &MalformedRowError{Key: cell.Key, Cause: err}
	}
	return stored, nil
}

func readBlock(ctx context.Context, reader client.Reader, block Block) (storedBlock, error) {
	cell, err := reader.Get(ctx, block.buildKey())
	if err != nil {
		return storedBlock{}, err
	}
	return decodeBlockCell(cell)
}

func readBlocks(ctx context.Context, reader client.Reader) ([]storedBlock, error) {
	return collectRows(decodeRows(reader.Scan(ctx, client.Range{Table: blockTable, Column: valueColumn}), decodeBlockCell))
}

// ListBlocks returns all blocks, by kind and pattern.
func ListBlocks(ctx context.Context, reader client.Reader) ([]BlockStatus, error) {
	blocks, err := readBlocks(ctx, reader)
	statuses := make([]BlockStatus, len(blocks))
	for index, stored := range blocks {
		statuses[index] = stored.BlockStatus
	}
	return statuses, err
}

func (b Block) validatePattern() error {
	if (b.Kind == BlockDomain && b.Pattern != "") || ((b.Kind == BlockURL || b.Kind == BlockPrefix) && isValidURL(b.Pattern) && hasOrigin(b.Pattern, getOrigin(b.Pattern))) {
		return nil
	}
	return fmt.Errorf("%w: %.120q is not a normalized pattern of kind %.20q", ErrInvalidBlock, b.Pattern, b.Kind)
}

// indexFunc writes the effects of the versions in cells, a result of schema.ReadVersions for rows, to the views.
type indexFunc func(ctx context.Context, transaction client.ReadWriter, rows []string, cells []client.Cell) error

// blockSweeper changes the block list, and applies each change to the pages that are already indexed.
// It is safe for concurrent use.
type blockSweeper struct {
	cluster       *client.Client
	cache         *blockListCache
	indexVersions indexFunc
}

// newBlockSweeper returns the sweeper of the list of cache. It calls indexVersions only on a full disk.
func newBlockSweeper(cache *blockListCache, indexVersions indexFunc) *blockSweeper {
	return &blockSweeper{cluster: cache.cluster, cache: cache, indexVersions: indexVersions}
}

// AddBlock returns once block is BlockActive.
func (s *blockSweeper) AddBlock(ctx context.Context, block Block) error {
	if err := retryWhileTooOld(ctx, func() error { return s.beginBlockChange(ctx, block, BlockApplying) }); err != nil {
		return err
	}
	return retryWhileTooOld(ctx, func() error { return s.sweepBlock(ctx, BlockStatus{block, BlockApplying}) })
}

// RemoveBlock returns once block is absent.
func (s *blockSweeper) RemoveBlock(ctx context.Context, block Block) error {
	if err := retryWhileTooOld(ctx, func() error { return s.beginBlockChange(ctx, block, BlockRemoving) }); err != nil {
		return err
	}
	return retryWhileTooOld(ctx, func() error { return s.sweepBlock(ctx, BlockStatus{block, BlockRemoving}) })
}

// CheckBlockState fails with ErrBlockSuperseded unless block has expectedState at the snapshot
// of reader. The state of a block that does not exist is empty.
func CheckBlockState(ctx context.Context, reader client.Reader, block Block, expectedState BlockState) error {
	stored, err := readBlock(ctx, reader, block)
	if err == nil && stored.State != expectedState {
		err = stored.newSupersededError()
	}
	return err
}

func (b *storedBlock) newSupersededError() error {
	return fmt.Errorf("%w: the block is now %s", ErrBlockSuperseded, cmp.Or(b.State, "absent"))
}

// getFinalState returns the state in which the sweep of s, BlockApplying or BlockRemoving, ends.
func (s BlockState) getFinalState() BlockState {
	if s == BlockApplying {
		return BlockActive
	}
	return ""
}

func (s *blockSweeper) beginBlockChange(ctx context.Context, block Block, state BlockState) error {
	if err := block.validatePattern(); err != nil {
		return err
	}
	if domains := s.cache.metadata.getDomains(); block.Kind == BlockDomain && domains.GetDomain(block.Pattern) != block.Pattern {
		return fmt.Errorf("%w: %q is a host in the domain %q; name that domain, or a URL prefix of the host", ErrInvalidBlock, block.Pattern, domains.GetDomain(block.Pattern))
	}
	// A block frees disk space.
	_, err := s.cluster.Update(client.WithDiskReserve(ctx), func(transaction client.ReadWriter) error {
		blocks, err := readBlocks(ctx, transaction)
		var previousState BlockState
		for _, stored := range blocks {
			if stored.Block == block {
				previousState = stored.State
			}
		}
		next := storedBlock{BlockStatus: BlockStatus{block, state}}
		next.resetCursor()
		if err != nil || previousState == state || previousState == state.getFinalState() {
			return err
		}
		if previousState == "" && len(blocks) >= MaxBlocks {
			return fmt.Errorf("%w: the index is at its limit of %d blocks", ErrInvalidBlock, MaxBlocks)
		}
		next.writeCell(transaction)
		return supersedeBlockList(ctx, transaction)
	})
	return err
}
