package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/linkindex"
)

// blockParameters has one parameter for each kind of block.
var blockParameters = []string{string(linkindex.BlockURL), string(linkindex.BlockPrefix), string(linkindex.BlockDomain)}

func (r *request) getBlock() (block linkindex.Block, err error) {
	names := slices.DeleteFunc(slices.Clone(blockParameters), func(name string) bool { return !r.parameters.Has(name) })
	if len(names) != 1 {
		return block, newInvalidRequestError("expected exactly one of the parameters url, url_prefix and domain, found %d", len(names))
	}
	switch block.Kind = linkindex.BlockKind(names[0]); block.Kind {
	case linkindex.BlockURL:
		block.Pattern, err = r.getURL()
	case linkindex.BlockPrefix:
		block.Pattern, err = r.getURLPrefix()
	default:
		if block.Pattern, err = domain.NormalizeName(r.parameters.Get(names[0])); err != nil {
			err = newInvalidRequestError("parameter domain: %v", err)
		}
	}
	return block, err
}

func (s *jobService) handleBlock(ctx context.Context, incoming *request) (any, error) {
	return s.changeBlock(ctx, incoming, s.index.AddBlock, linkindex.BlockActive)
}

func (s *jobService) handleUnblock(ctx context.Context, incoming *request) (any, error) {
	return s.changeBlock(ctx, incoming, s.index.RemoveBlock, "")
}

func (s *jobService) changeBlock(
	ctx context.Context, incoming *request, applyChange func(context.Context, linkindex.Block) error,
	finalState linkindex.BlockState,
) (any, error) {
	block, err := incoming.getBlock()
	if err != nil {
		return nil, err
	}
	if err := applyChange(ctx, block); err != nil {
		return nil, err
	}
	incoming.moveToWaitingLimit()
	through, err := s.index.GetBlockTimestamp(ctx, block)
	if err == nil {
		_, err = s.index.DrainRankingQueue(ctx, through)
	}
	if err != nil {
		return nil, err
	}
	// The response names this snapshot, so the change must still be in effect there.
	snapshot, err := s.readViews(ctx, api.ReadOptions{Fresh: true}, func(reader client.Reader) error {
		return linkindex.CheckBlockState(ctx, reader, block, finalState)
	})
	if err == nil {
		err = s.raiseFloor(ctx, snapshot.Token.Timestamp())
	}
	if err != nil {
		return nil, err
	}
	return api.BlockResponse{Block: convertBlock(block), Snapshot: s.describeSnapshot(snapshot.Token)}, nil
}

func convertBlock(block linkindex.Block) api.Block {
	return api.Block{Kind: string(block.Kind), Pattern: block.Pattern}
}

func (s *jobService) handleBlocks(ctx context.Context, _ *request) (any, error) {
	var blocks []linkindex.BlockStatus
	snapshot, err := s.readViews(ctx, api.ReadOptions{Fresh: true}, func(reader client.Reader) (err error) {
		blocks, err = linkindex.ListBlocks(ctx, reader)
		return err
	})
	response := api.BlocksResponse{Blocks: make([]api.BlockStatus, len(blocks)), Snapshot: snapshot}
	for index, status := range blocks {
		response.Blocks[index] = api.BlockStatus{Block: convertBlock(status.Block), State: string(status.State)}
	}
	return response, err
}

func (s *jobService) handlePageBlocks(ctx context.Context, incoming *request) (any, error) {
	url, urlError := incoming.getURL()
	options, optionsError := incoming.getReadOptions()
	if err := cmp.Or(urlError, optionsError); err != nil {
		return nil, err
	}
	var page linkindex.PageBlocks
	snapshot, err := s.readViews(ctx, options, func(reader client.Reader) (err error) {
		page, err = s.index.GetPageBlocks(ctx, reader, url)
		return err
	})
	response := api.PageBlocksResponse{Blocks: convertBlocks(page.Blocks), HiddenLinkCount: page.HiddenLinkCount, Snapshot: snapshot}
	response.IsApplying = page.IsApplying
	// These would reveal the targets of the hidden links.
	if incoming.grantedScope == security.ScopeAdmin {
		response.LinkBlocks = convertBlocks(page.LinkBlocks)
	}
	return response, err
}

func convertBlocks(blocks []linkindex.Block) (converted []api.Block) {
	for _, block := range blocks {
		converted = append(converted, convertBlock(block))
	}
	return converted
}
