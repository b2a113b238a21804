package clustertest

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// Recover does what "cutwater recover" does with the disks of the stores in survivors, and returns once the
// new cluster serves. All other stores restart empty. Earlier clients fail with client.ErrClusterReplaced.
func (c *Cluster) Recover(survivors ...*Node) *pb.RecoveryPlan {
	c.t.Helper()
	plan, err := c.RecoverDisks(survivors...)
	if err != nil {
		c.t.Fatalf("recovery failed: %v", err)
	}
	for _, n := range slices.Concat(c.CoordinatorNodes, c.StoreNodes) {
		n.Start()
	}
	c.client = c.NewClient()
	c.waitUntilServing()
	return plan
}

// RecoverDisks stops all nodes, and gives each the disk that it has after Recover. It replaces no disk if it fails.
func (c *Cluster) RecoverDisks(survivors ...*Node) (*pb.RecoveryPlan, error) {
	nodes := slices.Concat(c.StoreNodes, c.CoordinatorNodes)
	for _, n := range nodes {
		n.Stop()
	}
	var reports []*pb.StoreReport
	for _, n := range survivors {
		report, err := recovery.Inspect(c.t.Context(), n.Disk, dataDirectory)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	plan, err := recovery.NewPlan(reports, c.Coordinators(), nonce.New())
	if err != nil {
		return nil, err
	}
	disks := make([]*vfs.MemFS, len(nodes))
	for index, n := range nodes {
		if disks[index] = vfs.NewCrashableMem(); slices.Contains(c.CoordinatorNodes, n) {
			err = recovery.ApplyToCoordinator(disks[index], plan, n.Address, dataDirectory)
		} else if slices.Contains(survivors, n) {
			disks[index], err = c.applyToCopy(plan, n.Disk)
		}
		if err != nil {
			return nil, err
		}
	}
	for index, n := range nodes {
		n.Disk = disks[index]
	}
	return plan, nil
}

// applyToCopy returns a copy of a store's disk, on which the new directory has replaced the old one.
func (c *Cluster) applyToCopy(plan *pb.RecoveryPlan, disk *vfs.MemFS) (*vfs.MemFS, error) {
	const outputDirectory = "/recovered"
	disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	if err := recovery.ApplyToStore(c.t.Context(), disk, plan, dataDirectory, outputDirectory); err != nil {
		return nil, err
	}
	return disk, errors.Join(disk.RemoveAll(dataDirectory), disk.Rename(outputDirectory, dataDirectory),
		raftlog.SyncAncestors(disk, dataDirectory))
}
