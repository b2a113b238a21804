package blocklist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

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

// BlockListVersionKey is written by every transaction that changes the state of a block.
var BlockListVersionKey = client.Key{Table: schema.BlockTable, Row: "version", Column: "version"}

// StoredBlock is a cell of schema.BlockTable. Its row is the kind, a space and the pattern. Its value is the
// state. Releases up to v0.5.0 added a space and the cursor of a sweep, which is ignored.
type StoredBlock struct {
	BlockStatus
	Timestamp client.Timestamp
}

func (b Block) buildKey() client.Key {
	return client.Key{Table: schema.BlockTable, Row: string(b.Kind) + " " + b.Pattern, Column: schema.ValueColumn}
}

// WriteCell stores the state of b. That starts its sweep again, if it has one.
func (b *StoredBlock) WriteCell(transaction client.ReadWriter) {
	transaction.Set(b.buildKey(), []byte(b.State))
}

// decodeBlockCell returns an empty State for an absent cell.
func decodeBlockCell(cell client.Cell) (StoredBlock, error) {
	kind, pattern, _ := strings.Cut(cell.Row, " ")
	state, _, _ := strings.Cut(string(cell.Value), " ")
	stored := StoredBlock{BlockStatus: BlockStatus{Block{BlockKind(kind), pattern}, BlockState(state)}, Timestamp: cell.Timestamp}
	if err := stored.validatePattern(); err != nil {
		return stored, &schema.MalformedRowError{Key: cell.Key, Cause: err}
	}
	return stored, nil
}

// ReadBlock returns the cell of block. Its State is empty if the block does not exist.
func ReadBlock(ctx context.Context, reader client.Reader, block Block) (StoredBlock, error) {
	cell, err := reader.Get(ctx, block.buildKey())
	if err != nil {
		return StoredBlock{}, err
	}
	return decodeBlockCell(cell)
}

func readBlocks(ctx context.Context, reader client.Reader) ([]StoredBlock, error) {
	return schema.CollectRows(schema.DecodeRows(reader.Scan(ctx, client.Range{Table: schema.BlockTable, Column: schema.ValueColumn}), decodeBlockCell))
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
	if (b.Kind == BlockDomain && b.Pattern != "") || ((b.Kind == BlockURL || b.Kind == BlockPrefix) && schema.IsValidURL(b.Pattern) && schema.HasOrigin(b.Pattern, schema.GetOrigin(b.Pattern))) {
		return nil
	}
	return fmt.Errorf("%w: %.120q is not a normalized pattern of kind %.20q", ErrInvalidBlock, b.Pattern, b.Kind)
}

// CheckBlockState fails with ErrBlockSuperseded unless block has expectedState at the snapshot
// of reader. The state of a block that does not exist is empty.
func CheckBlockState(ctx context.Context, reader client.Reader, block Block, expectedState BlockState) error {
	stored, err := ReadBlock(ctx, reader, block)
	if err == nil && stored.State != expectedState {
		err = stored.newSupersededError()
	}
	return err
}

func (b *StoredBlock) newSupersededError() error {
	return fmt.Errorf("%w: the block is now %s", ErrBlockSuperseded, cmp.Or(b.State, "absent"))
}

// getFinalState returns the state in which the sweep of s, BlockApplying or BlockRemoving, ends.
func (s BlockState) getFinalState() BlockState {
	if s == BlockApplying {
		return BlockActive
	}
	return ""
}
