package blocklist

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
)

// IndexFunc writes the effects of the versions in cells, a result of schema.ReadVersions for rows, to the views.
type IndexFunc func(ctx context.Context, transaction client.ReadWriter, rows []string, cells []client.Cell) error

// Sweeper changes the block list, and applies each change to the pages that are already indexed.
// It is safe for concurrent use.
type Sweeper struct {
	cluster       *client.Client
	cache         *Cache
	indexVersions IndexFunc
}

// NewSweeper returns the sweeper of the list of cache. It calls IndexVersions only on a full disk.
func NewSweeper(cache *Cache, indexVersions IndexFunc) *Sweeper {
	return &Sweeper{cluster: cache.cluster, cache: cache, indexVersions: indexVersions}
}

// AddBlock returns once block is BlockActive.
func (s *Sweeper) AddBlock(ctx context.Context, block Block) error {
	if err := indexwait.RetryWhileTooOld(ctx, func() error { return s.BeginBlockChange(ctx, block, BlockApplying) }); err != nil {
		return err
	}
	return s.CompleteChange(ctx, BlockStatus{block, BlockApplying})
}

// RemoveBlock returns once block is absent.
func (s *Sweeper) RemoveBlock(ctx context.Context, block Block) error {
	if err := indexwait.RetryWhileTooOld(ctx, func() error { return s.BeginBlockChange(ctx, block, BlockRemoving) }); err != nil {
		return err
	}
	return s.CompleteChange(ctx, BlockStatus{block, BlockRemoving})
}

// BeginBlockChange gives block the state BlockApplying or BlockRemoving, unless it has that
// state or its final one. It does not sweep.
func (s *Sweeper) BeginBlockChange(ctx context.Context, block Block, state BlockState) error {
	if err := block.validatePattern(); err != nil {
		return err
	}
	if domains := s.cache.metadata.GetDomains(); block.Kind == BlockDomain && domains.GetDomain(block.Pattern) != block.Pattern {
		return fmt.Errorf("%w: %q is a host in the domain %q; name that domain, or a URL prefix of the host", ErrInvalidBlock, block.Pattern, domains.GetDomain(block.Pattern))
	}
	// A block frees disk space.
	_, err := s.cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		blocks, err := readBlocks(ctx, transaction)
		var previousState BlockState
		for _, stored := range blocks {
			if stored.Block == block {
				previousState = stored.State
			}
		}
		if err != nil || previousState == state || previousState == state.getFinalState() {
			return err
		}
		if previousState == "" && len(blocks) >= MaxBlocks {
			return fmt.Errorf("%w: the index is at its limit of %d blocks", ErrInvalidBlock, MaxBlocks)
		}
		(&StoredBlock{BlockStatus: BlockStatus{block, state}}).WriteCell(transaction)
		return supersedeBlockList(ctx, transaction)
	})
	return err
}
