package table

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// ErrWrongContent is wrapped by the errors for a file that has valid checksums, but not the
// entries or the indexes that it should have.
var ErrWrongContent = errors.New("run file was built wrongly")

// LoadDigest returns the sum of the runs' digests. It reads the runs whose digest is unknown.
func (r Runs) LoadDigest(ctx context.Context) (sum kv.Digest, err error) {
	for _, run := range r {
		digest := run.Digest
		if digest == 0 {
			if digest, err = run.readDigest(ctx, func() {}); err != nil {
				return 0, err
			}
		}
		sum += digest
	}
	return sum, nil
}

// readDigest decodes all entries of r. It fails if a separator, a greatest timestamp or a Bloom
// filter would hide one of them from a read. It calls yield before each block.
func (r *Run) readDigest(ctx context.Context, yield func()) (digest kv.Digest, err error) {
	f, schema := r.File, &r.File.directory.Options.Schema
	c := NewCursor(r, 0, NewLocalIndexes(), &err)
	defer c.Close()
	var key []byte
	sectionNumber, blockNumber, groupLength := -1, -1, 0
	for hasEntry := c.Seek(&kv.SeekTarget{}); hasEntry; hasEntry = c.Advance() {
		section, isVisible := &f.sections[c.sectionNumber], true
		var separator []byte
		if c.sectionNumber != sectionNumber || c.blockNumber != blockNumber {
			if sectionNumber >= 0 && ctx.Err() != nil {
				return 0, ctx.Err()
			}
			yield()
			sectionNumber, blockNumber, groupLength = c.sectionNumber, c.blockNumber, 0
			separator = c.index.getSeparator(blockNumber)
			isVisible = bytes.Compare(key, separator) < 0 && bytes.Equal(section.separator, c.index.getSeparator(0))
		}
		key = append(key[:c.SharedLength], c.Suffix...)
		if c.SharedLength < groupLength || groupLength == 0 {
			groupLength = schema.GetGroupLength(key)
			isVisible = isVisible && bytes.Compare(separator, key) <= 0 && c.index.filter.mayContain(kv.HashGroup(key[:groupLength]))
		}
		if timestamp, _ := schema.Describe(key); !isVisible || timestamp > section.maxTimestamp {
			return 0, fmt.Errorf("%w: the indexes of section %d in %s hide key %q", ErrWrongContent, sectionNumber, f.directory.GetPath(f.Number), key)
		}
		digest.AddEntry(key, c.Value)
	}
	return digest, err
}

// CheckDigest fails with ErrWrongContent unless the entries of r have the expected digest.
func (r Runs) CheckDigest(ctx context.Context, expected kv.Digest) error {
	actual, err := r.LoadDigest(ctx)
	if err == nil && actual != expected {
		return fmt.Errorf("%w: its entries have the digest %016x instead of %016x", ErrWrongContent, actual, expected)
	}
	return err
}
