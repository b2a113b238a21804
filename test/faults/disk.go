package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const (
	// foreignDiskError is part of the message with which a node refuses the data
	// directory of another cluster.
	foreignDiskError = "belongs to cluster"
	// staleQuorumDuration is enough for a restart and an election.
	staleQuorumDuration = 4 * time.Second
)

// injectDiskFaults runs the faults of one role in order. The promise covers the
// loss of a minority of each group, so a store's disk loses data only once the
// previous loss is repaired.
func (r *run) injectDiskFaults(faultContext context.Context, faults []fault) error {
	needsRepair := false
	for _, f := range faults {
		if rpc.Sleep(faultContext, time.Until(r.startTime.Add(f.Start))) != nil {
			return nil
		}
		if needsRepair && f.Kind != faultForeignDisk {
			if operator.RetryUntilSuccess(faultContext, r.CheckStoresRepaired) != nil {
				return nil
			}
			r.logger.Info("stores are repaired")
			needsRepair = false
		}
		p := r.cluster.processes[f.Targets[0]]
		if err := r.injectDiskFault(faultContext, p, f); err != nil {
			return fmt.Errorf("%s: %w", f, err)
		}
		needsRepair = needsRepair || (p.config.Role == roleStore && f.Kind != faultForeignDisk)
	}
	return nil
}

func (r *run) injectDiskFault(faultContext context.Context, p *process, f fault) error {
	if f.Kind == faultRollBack {
		return r.rollBackDisk(faultContext, p, f)
	}
	if f.Kind == faultDrain {
		r.logger.Info("drain begins", "process", p.config.Name)
		if err := r.waitForProgress("drain", func(ctx context.Context) error { return admin.New(r.client).Drain(ctx, p.config.Name) }); err != nil {
			return err
		}
	}
	return r.replaceDisk(faultContext, p, f)
}

// rollBackDisk restores a copy that is f.Amount old. If f has a lagging peer, that
// peer misses the same entries, and the two are then partitioned from the rest. They
// are a majority of some groups, and would lose commits if they elected a leader.
func (r *run) rollBackDisk(faultContext context.Context, p *process, f fault) error {
	if err := copyDisk(p); err != nil {
		return err
	}
	r.logger.Info("disk was copied", "process", p.config.Name, "lagging", f.Peers)
	if f.Peers == nil {
		_ = rpc.Sleep(faultContext, f.Amount)
		return r.replaceDisk(faultContext, p, f)
	}
	reconnectPeer := r.blockMessages(f.Peers, p.config.Role)
	_ = rpc.Sleep(faultContext, f.Amount)
	defer r.blockMessages(slices.Concat(f.Targets, f.Peers), p.config.Role)()
	err := r.replaceDisk(faultContext, p, f)
	reconnectPeer()
	_ = rpc.Sleep(faultContext, staleQuorumDuration)
	return err
}

// blockMessages partitions names from the other nodes of a role until unblock is called.
func (r *run) blockMessages(names []string, nodeRole role) (unblock func()) {
	others := slices.DeleteFunc(r.cluster.layout.listNames(nodeRole), func(name string) bool { return slices.Contains(names, name) })
	removeOutbound := r.cluster.addRule(network.Rule{From: names, To: others, BlocksMessages: true})
	removeInbound := r.cluster.addRule(network.Rule{From: others, To: names, BlocksMessages: true})
	return func() {
		removeOutbound()
		removeInbound()
	}
}

// replaceDisk kills a node, and starts it again with the disk that f calls for.
func (r *run) replaceDisk(faultContext context.Context, p *process, f fault) error {
	p.ownership.Lock()
	defer p.ownership.Unlock()
	defer r.recordFault(f)()
	p.kill()
	var err error
	switch f.Kind {
	case faultRollBack:
		err = errors.Join(os.RemoveAll(p.config.DataDirectory), os.Rename(getCopyDirectory(p), p.config.DataDirectory))
	case faultForeignDisk:
		err = r.requireForeignDiskRefusal(p)
	case faultDeclareLost:
		err = r.waitForProgress("declare lost", func(ctx context.Context) error { return admin.New(r.client).DeclareLost(ctx, p.config.Name) })
		err = errors.Join(err, os.RemoveAll(p.config.DataDirectory))
	default:
		err = os.RemoveAll(p.config.DataDirectory)
	}
	if err != nil {
		return err
	}
	_ = rpc.Sleep(faultContext, f.Duration)
	return p.start()
}

func getCopyDirectory(p *process) string { return p.config.DataDirectory + ".copy" }

// copyDisk copies the data directory of a running process at one instant.
func copyDisk(p *process) error {
	p.ownership.Lock()
	defer p.ownership.Unlock()
	p.sendSignal(syscall.SIGSTOP)
	defer p.sendSignal(syscall.SIGCONT)
	if err := waitUntilStopped(p.getIncarnation().command.Process.Pid); err != nil {
		return err
	}
	// A process that has only just started with an empty disk has no directory yet.
	if err := os.MkdirAll(p.config.DataDirectory, 0o700); err != nil {
		return err
	}
	return os.CopyFS(getCopyDirectory(p), os.DirFS(p.config.DataDirectory))
}

// waitUntilStopped returns once no thread of the process is inside a system call.
func waitUntilStopped(processID int) error {
	for {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		isStopped := true
		for _, thread := range threads {
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/status", processID, thread.Name()))
			isStopped = isStopped && err == nil && strings.Contains(string(status), "State:\tT")
		}
		if isStopped {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
}

// requireForeignDiskRefusal starts a stopped node on the data directory of another
// cluster, and requires it to exit with an error that says so.
func (r *run) requireForeignDiskRefusal(p *process) error {
	ctx, cancel := r.withProgressTimeout()
	defer cancel()
	runDirectory, err := os.MkdirTemp(r.directory, "foreign-")
	if err != nil {
		return err
	}
	dataDirectory, err := createForeignDisk(ctx, runDirectory, p.config.Role, r.fail)
	if err != nil {
		return fmt.Errorf("create another cluster: %w", err)
	}
	previousLog, err := os.ReadFile(p.getLogPath())
	if err != nil {
		return err
	}
	if err := p.startWithDirectory(dataDirectory, true); err != nil {
		return err
	}
	result := p.waitForExit(ctx)
	log, err := os.ReadFile(p.getLogPath())
	if err != nil {
		return err
	}
	if exit, isExit := errors.AsType[*exec.ExitError](result); !isExit || exit.ExitCode() != 1 || !strings.Contains(string(log[len(previousLog):]), foreignDiskError) {
		return fmt.Errorf("expected exit code 1 and a message with %q, actual result: %w", foreignDiskError, result)
	}
	return os.RemoveAll(runDirectory)
}

// createForeignDisk runs a cluster of one coordinator and one store until it has
// committed, and returns the data directory of one of them. Each is a quorum by
// itself, so only the cluster ID keeps it from serving.
func createForeignDisk(ctx context.Context, runDirectory string, diskRole role, onCrash func(error)) (string, error) {
	foreign, err := newCluster(runDirectory, layout{roleCoordinator: 1, roleStore: 1}, 0, onCrash)
	defer foreign.close()
	if err != nil {
		return "", err
	}
	if err := forEachProcess(foreign.listProcesses(roleCoordinator, roleStore), (*process).start); err != nil {
		return "", err
	}
	foreignClient, err := client.Open(client.Config{Coordinators: foreign.coordinators})
	if err != nil {
		return "", err
	}
	defer foreignClient.Close()
	return foreign.listProcesses(diskRole)[0].config.DataDirectory, operator.RetryUntilSuccess(ctx, func(ctx context.Context) error {
		_, err := foreignClient.Update(ctx, func(transaction client.ReadWriter) error {
			transaction.Add(client.Key{Table: "foreign", Column: "count"}, 1)
			return nil
		})
		return err
	})
}
