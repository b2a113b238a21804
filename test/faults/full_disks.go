package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/test/limiteddisk"
)

// A store of a run has little data, and so a reserve of about 128 MiB.
const (
	// fullDiskBytes reject new work only, and exhaustedDiskBytes all but flushes, appends and elections.
	fullDiskBytes      = 100 << 20
	exhaustedDiskBytes = 20 << 20
	unlimitedDiskBytes = 64 << 30
)

func listOverloadFaults() []sustainedFault {
	return []sustainedFault{
		{"full_disk/one_store", (*run).checkOneFullDisk},
		{"full_disk/failing_writes", (*run).checkFailingWrites},
		{"full_disk/all_stores", (*run).checkAllDisksFull},
		{"backpressure", (*run).checkBackpressure},
	}
}

// limitedDisk is the disk of a child process. Its space falls with the writes since setLimit.
type limitedDisk struct {
	space *limiteddisk.Disk
	// limitBytes is the last limit. While it is zero, every write fails.
	limitBytes atomic.Int64
}

func newLimitedDisk(dataDirectory string) *limitedDisk {
	d := &limitedDisk{space: limiteddisk.NewInDirectory(dataDirectory, unlimitedDiskBytes)}
	d.limitBytes.Store(unlimitedDiskBytes)
	return d
}

// setLimit takes conditions.AvailableBytes. A repeated limit has no effect.
func (d *limitedDisk) setLimit(availableBytes *int64) error {
	limitBytes := *cmp.Or(availableBytes, new(int64(unlimitedDiskBytes)))
	if d.limitBytes.Swap(limitBytes) == limitBytes {
		return nil
	}
	return d.space.SetAvailableBytes(limitBytes)
}

func (d *limitedDisk) getFS() vfs.FS {
	return errorfs.Wrap(d.space.WrapFS(vfs.Default), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		needsSpace := operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if needsSpace && d.limitBytes.Load() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func limitDisks(availableBytes int64, processes ...*process) (removeLimits func()) {
	setLimits := func(limit *int64) {
		for _, p := range processes {
			p.updateConditions(func(next *conditions) { next.AvailableBytes = limit })
		}
	}
	setLimits(&availableBytes)
	return func() { setLimits(nil) }
}

// checkOneFullDisk expects a store to start on a full disk, and to lose its replicas.
func (r *run) checkOneFullDisk() error {
	name, err := r.findBusiestProcess(roleStore, "")
	if err != nil {
		return err
	}
	store := r.cluster.processes[name]
	defer limitDisks(exhaustedDiskBytes, store)()
	return runSteps(
		func() error { return r.restartStores(store) },
		r.checkProgress,
		func() error {
			return r.waitForProgress("move the replicas off "+name, func(ctx context.Context) error { return r.checkEvacuated(ctx, name) })
		},
		func() error { return r.waitForStatus(`disk \w+ +` + name + " has") },
	)
}

func (r *run) checkEvacuated(ctx context.Context, storeName string) error {
	status, err := admin.New(r.client).GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, store := range status.Stores {
		if store.Name == storeName && store.ReplicaCount > 0 {
			return fmt.Errorf("%s has %d replicas", storeName, store.ReplicaCount)
		}
	}
	return nil
}

// checkFailingWrites stands for a program that takes every byte that one store frees.
func (r *run) checkFailingWrites() error {
	name, err := r.findBusiestProcess(roleStore, "")
	if err != nil {
		return err
	}
	defer limitDisks(0, r.cluster.processes[name])()
	return runSteps(r.checkProgress, func() error { return r.waitForStatus(`(disk \w+|stalled) +` + name + "[ :]") })
}

// checkAllDisksFull expects refused ingest while all else goes on, and no need for an operator afterwards.
func (r *run) checkAllDisksFull() error {
	removeLimits := limitDisks(fullDiskBytes, r.cluster.listProcesses(roleStore)...)
	if err := r.waitForRefusal("disks are full"); err != nil {
		return err
	}
	timestamp, err := r.client.AllocateTimestamp(r.ctx)
	if err = errors.Join(err, r.crawl.TryReads(r.ctx)); err != nil {
		return err
	}
	if err := r.waitForProgress("collect garbage", func(ctx context.Context) error { return r.CheckCollected(ctx, uint64(timestamp)) }); err != nil {
		return err
	}
	if err := r.waitForStatus(`disk (full|exhausted) +store`); err != nil {
		return err
	}
	removeLimits()
	return r.checkProgress()
}
