package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/proto/pb"
)

// The restart record, a tail mark or the coordinators can show that a log lacks synced writes. That
// evidence moves to a file of the data directory, and so outlives restarts and reboots, until
// every replica has caught up from its peers or an operator accepts the loss.

const (
	lostWritesFileName = "LOST_WRITES"
	// acceptedLossFileName is the name that an operator gives that file to accept the loss.
	acceptedLossFileName = lostWritesFileName + ".accepted"
	// trackedIncarnationFloor separates the incarnations that a store has stored in its directory
	// from those of release 997f42e, which would need 2^22 starts to reach it.
	trackedIncarnationFloor = 1 << 62
)

// LostWritesMessage is part of the error with which a node exits if no peer can restore its writes.
const LostWritesMessage = "lacks writes that this node had synced"

// ConsistentCopyMessage follows LostWritesMessage if only the restart record shows the loss.
const ConsistentCopyMessage = ", although it is intact and the coordinators know of no later write"

// lostWrites is the content of lostWritesFileName.
type lostWrites struct {
	// Path is that of the last file of the log.
	Path string `json:"path"`
	// Incarnation is zero if the loss is certain. Otherwise the log may also have been continued
	// on another machine, unless the witnesses hold this incarnation as the node's last.
	Incarnation uint64 `json:"incarnation,omitempty"`
	// IsOnlyInRecord is set if neither a tail mark nor the coordinators show the loss, as when all
	// directories of the cluster were rolled back together.
	IsOnlyInRecord bool `json:"only_in_record,omitempty"`
}

func (n *Node) readLostWrites() error {
	data, err := n.ReadFile(lostWritesFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	loss := &lostWrites{}
	if err == nil {
		err = json.Unmarshal(data, loss)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", n.GetPath(lostWritesFileName), err)
	}
	n.lostWrites.Store(loss)
	return nil
}

func (n *Node) storeLostWrites(loss *lostWrites) error {
	data, err := json.Marshal(loss)
	if err != nil {
		return err
	}
	n.lostWrites.Store(loss)
	return n.WriteFile(lostWritesFileName, append(data, '\n'))
}

// recordLostWrites stores the evidence for the log in logDirectory, unless it has evidence
// that is as strong.
func (n *Node) recordLostWrites(logDirectory string, loss lostWrites) error {
	if known := n.lostWrites.Load(); known != nil && (loss.Incarnation != 0 || (known.Incarnation == 0 && !known.IsOnlyInRecord)) {
		return nil
	}
	names, err := n.FS.List(logDirectory)
	if err != nil {
		return err
	}
	segmentNames := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	loss.Path = n.FS.PathJoin(logDirectory, slices.Max(append(segmentNames, "")))
	return n.storeLostWrites(&loss)
}

// resolveLostWrites confirms or discards uncertain evidence, given the witnesses' incarnations.
func (n *Node) resolveLostWrites(witnessed []uint64) error {
	loss := n.lostWrites.Load()
	if loss == nil {
		return nil
	}
	if loss.Incarnation != 0 && loss.Incarnation != slices.Max(append([]uint64{0}, witnessed...)) {
		return n.discardLostWrites()
	}
	n.Logger.Warn("the log lacks writes that this node had synced; its replicas must recover them from their peers", "path", loss.Path)
	return n.storeLostWrites(&lostWrites{Path: loss.Path, IsOnlyInRecord: loss.IsOnlyInRecord})
}

// TrackIncarnations returns a witness that stores each incarnation in the data directory before
// it passes it on. If witness holds a greater one, the directory has missed a run of the node.
func (n *Node) TrackIncarnations(witness restart.Witness) restart.Witness {
	// A rebuilt witness has forgotten the stored incarnation, and so may the restart record.
	floor := max(n.identity.Incarnation, trackedIncarnationFloor)
	n.RestartRecord.SetIncarnationFloor(floor)
	return func(incarnation uint64) (uint64, error) {
		if incarnation > n.identity.Incarnation {
			n.identity.Incarnation = incarnation
			if err := n.writeIdentity(); err != nil {
				return 0, err
			}
		}
		witnessed, err := witness(incarnation)
		if err == nil && incarnation == 0 && witnessed > floor {
			err = n.recordLostWrites(n.GetPath(logDirectoryName), lostWrites{})
		}
		return witnessed, err
	}
}

// CheckHeldCommits records lost writes if the Raft log lacks one of commits that the node has
// acknowledged. Call it before ResolveRestartClaim.
func (n *Node) CheckHeldCommits(commits []*pb.ShardCommit) error {
	for _, commit := range commits {
		if multiraft.HasForgottenCommit(n.log, n.GetID(), commit) {
			return n.RecordForgottenCommit(fmt.Errorf("the log lacks entry %d of shard %d, which the node has acknowledged", commit.Index, commit.ShardId))
		}
	}
	return nil
}

// RecordForgottenCommit stores certain evidence of lost writes, and discards the restart proof with cause.
func (n *Node) RecordForgottenCommit(cause error) error {
	return cmp.Or(n.recordLostWrites(n.GetPath(logDirectoryName), lostWrites{}), n.RestartRecord.DiscardProof(cause))
}

// FailWithLostWrites is Fail for a cause that shows lost writes, whose evidence it first stores in
// the background.
func (n *Node) FailWithLostWrites(cause error) {
	go n.lostWritesFailure.Do(func() {
		n.Fail(errors.Join(fmt.Errorf("the log %s: %w", LostWritesMessage, cause), n.RecordForgottenCommit(cause)))
	})
}

func (n *Node) discardLostWrites() error {
	if n.lostWrites.Swap(nil) == nil {
		return nil
	}
	return n.removeFile(lostWritesFileName)
}

func (n *Node) removeFile(name string) error {
	if err := n.FS.Remove(n.GetPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return n.SyncDirectory(n.DataDirectory)
}

// CheckLostWrites is multiraft.Config.CheckLostWrites.
func (n *Node) CheckLostWrites() error {
	loss := n.lostWrites.Load()
	if loss == nil {
		return nil
	}
	message, remedy := LostWritesMessage, "rebuild the coordinators with --rebuild-from and --accept-data-loss"
	if n.identity.Role == "store" {
		if loss.IsOnlyInRecord {
			message += ConsistentCopyMessage
		}
		remedy = fmt.Sprintf("restore a backup or, to go on without those commits in a new history, rename %s to %s and start the store again",
			n.GetPath(lostWritesFileName), acceptedLossFileName)
	}
	return fmt.Errorf("%s %s; put the current data directory back if it exists; otherwise %s", loss.Path, message, remedy)
}

// AcceptLoss does for the stopped store in dataDirectory what an operator does by renaming its
// evidence. It leaves the directory as it is unless the store has joined a cluster.
func AcceptLoss(dataDirectory string) (hasJoined bool, err error) {
	if _, err := os.Stat(filepath.Join(dataDirectory, logDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return true, os.WriteFile(filepath.Join(dataDirectory, acceptedLossFileName), nil, 0o600)
}

// HasAcceptedLoss reports whether an operator has accepted a loss of writes.
func (n *Node) HasAcceptedLoss() (bool, error) {
	_, err := n.FS.Stat(n.GetPath(acceptedLossFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// FinishAcceptedLoss deletes the acceptance and the evidence. It must follow the start of a new
// history, and precede the recovery of every replica.
func (n *Node) FinishAcceptedLoss() error {
	n.Logger.Warn("a loss of commits was accepted, and a new history has started; run verify --repair, and ingest the recent input again")
	return errors.Join(n.discardLostWrites(), n.removeFile(acceptedLossFileName))
}
