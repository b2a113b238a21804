package api

import (
	"context"
	"net/http"
	"net/url"
)

// SkipBlocked is the key of IngestResponse.SkippedByReason for the pages that a block matches.
const SkipBlocked = "blocked"

// Block names URLs that the index excludes.
type Block struct {
	// Kind is url, url_prefix or domain.
	Kind    string `json:"kind"`
	Pattern string `json:"pattern"`
}

// BlockStatus is a block at one snapshot.
type BlockStatus struct {
	Block
	// State is applying, active or removing.
	State string `json:"state"`
}

// BlockResponse has a normalized block, and a snapshot at which its change is complete.
type BlockResponse struct {
	Block
	Snapshot
}

// BlocksResponse has all blocks, by kind and pattern.
type BlocksResponse struct {
	Blocks []BlockStatus `json:"blocks"`
	Snapshot
}

// PageBlocksResponse says how blocks affect one page.
type PageBlocksResponse struct {
	// Blocks match its URL.
	Blocks []Block `json:"blocks,omitempty"`
	// IsApplying reports that none of them has reached all pages yet.
	IsApplying      bool `json:"applying,omitempty"`
	HiddenLinkCount int  `json:"hidden_links"`
	// LinkBlocks match those links, and are listed only for the scope admin.
	LinkBlocks []Block `json:"link_blocks,omitempty"`
	Snapshot
}

// AddBlock returns once the block has reached all pages. It is safe to repeat.
func (c *Client) AddBlock(ctx context.Context, block Block) (*BlockResponse, error) {
	return call[BlockResponse](ctx, c, http.MethodPost, "/v1/block", url.Values{block.Kind: {block.Pattern}}, nil)
}

// RemoveBlock returns once the links that the block hid are visible. It is safe to repeat.
func (c *Client) RemoveBlock(ctx context.Context, block Block) (*BlockResponse, error) {
	return call[BlockResponse](ctx, c, http.MethodPost, "/v1/unblock", url.Values{block.Kind: {block.Pattern}}, nil)
}

// ListBlocks returns all blocks.
func (c *Client) ListBlocks(ctx context.Context) (*BlocksResponse, error) {
	return call[BlocksResponse](ctx, c, http.MethodGet, "/v1/blocks", nil, nil)
}
