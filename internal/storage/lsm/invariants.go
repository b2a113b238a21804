package lsm

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// checkPartitions panics unless partitions satisfy the contract of Partition.
func checkPartitions(schema *kv.Schema, partitions Partitions) {
	for index, p := range partitions {
		invariants.Check(len(p.Runs) > 0, "partition %q has no run", p.Lower)
		invariants.Check(index == 0 || schema.GetRowLength(p.Lower) == len(p.Lower), "partition %q starts inside a row", p.Lower)
		upper := partitions.getUpper(index)
		for _, run := range p.Runs {
			invariants.Check(run.Summary.Total.KeyCount > 0 && bytes.Compare(run.Lower, run.Upper) < 0, "run [%q, %q) of file %d is empty", run.Lower, run.Upper, run.FileNumber)
			invariants.Check((index == 0 || bytes.Compare(p.Lower, run.Lower) <= 0) && (upper == nil || bytes.Compare(run.Upper, upper) <= 0),
				"run [%q, %q) of file %d is outside its partition [%q, %q)", run.Lower, run.Upper, run.FileNumber, p.Lower, upper)
		}
	}
}

// checkFlush panics if flushed is readable, and has other entries than the memtables up to mark.
func (t *Tree) checkFlush(mark Mark, flushed table.Runs) {
	frozen := t.getFrozenView(mark)
	expected, _ := computeDigest(frozen)
	actual, err := computeDigest(&View{Schema: frozen.Schema, Partitions: Partitions{{Runs: flushed}}})
	invariants.Check(err != nil || actual == expected, "a flush has entries with digest %x, but its memtables have digest %x", actual, expected)
}

func computeDigest(view *View) (digest kv.Digest, err error) {
	err = view.Visit(IteratorOptions{}, func(key, value []byte) error {
		digest.AddEntry(key, value)
		return nil
	})
	return digest, err
}
