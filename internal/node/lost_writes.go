package node

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// The restart record, a tail mark or the coordinators can show that a log lacks synced writes. That
// evidence moves to a file of the data directory, and so outlives restarts and reboots, until
// every replica has caught up from its peers.

const (
	lostWritesFileName = "LOST_WRITES"
	// acceptedLossFileName is the name with which v0.5.0 and earlier let an operator accept the loss.
	acceptedLossFileName = lostWritesFileName + ".accepted"
)

// LostWritesMessage is part of the error with which a node exits if no peer can restore its writes.
const LostWritesMessage = "lacks writes that this node had synced"

// lostWrites is the content of lostWritesFileName.
type lostWrites struct {
	// Path is that of the last file of the log.
	Path string `json:"path"`
	// Incarnation is zero if the loss is certain. Otherwise the log may also have been continued
	// on another machine, unless the witnesses hold this incarnation as the node's last.
	Incarnation uint64 `json:"incarnation,omitempty"`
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
	if known := n.lostWrites.Load(); known != nil && (loss.Incarnation != 0 || known.Incarnation == 0) {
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
	return n.storeLostWrites(&lostWrites{Path: loss.Path})
}

// HasLostCommit reports whether the Raft log ends before commit, which the node has acknowledged.
func (n *Node) HasLostCommit(commit *pb.ShardCommit) bool {
	return replica.IsCommittedEntryMissing(n.log, n.GetID(), commit)
}

// GetLastLogPosition returns the end of the stored log id, or the zero value if there is none.
func (n *Node) GetLastLogPosition(id raftlog.ID) raftlog.Position {
	state, _ := n.log.GetState(id)
	return state.Last
}

// RecordLostCommit stores certain evidence of lost writes, and discards the restart proof with cause.
func (n *Node) RecordLostCommit(cause error) error {
	return cmp.Or(n.recordLostWrites(n.GetPath(logDirectoryName), lostWrites{}), n.RestartRecord.DiscardProof(cause))
}

// FailWithLostWrites is Fail for a cause that shows lost writes, whose evidence it first stores in
// the background.
func (n *Node) FailWithLostWrites(cause error) {
	go n.lostWritesFailure.Do(func() {
		n.Fail(errors.Join(fmt.Errorf("the log %s: %w", LostWritesMessage, cause), n.RecordLostCommit(cause)))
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
	return fmt.Errorf("%s %s; put the current data directory back if it exists; otherwise restore a backup or, to go "+
		"on without those writes, %s", loss.Path, LostWritesMessage, pb.RecoveryAdvice)
}

// refuseAcceptedLoss fails if an operator has accepted a loss as for v0.5.0, which has not finished that.
func (n *Node) refuseAcceptedLoss() error {
	if !n.hasFile(acceptedLossFileName) {
		return nil
	}
	return fmt.Errorf("%s no longer accepts a loss; rename it to %s to start the store or, to go on without the lost "+
		"commits, %s", n.GetPath(acceptedLossFileName), lostWritesFileName, pb.RecoveryAdvice)
}
