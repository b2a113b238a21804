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

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// The restart record, a tail mark or the coordinators can show that a log lacks synced writes. That
// evidence moves to a file of the data directory, and so outlives restarts and reboots, until
// every replica has caught up from its peers or an operator accepts the loss.

const (
	lostWritesFileName = "LOST_WRITES"
	// acceptedLossFileName is the name that an operator gives that file to accept the loss.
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
	remedy := "rebuild the coordinators with --rebuild-from and --accept-data-loss"
	if n.identity.Load().Role == "store" {
		remedy = fmt.Sprintf("restore a backup or, to go on without those commits in a new history, rename %s to %s and start the store again",
			n.GetPath(lostWritesFileName), acceptedLossFileName)
	}
	return fmt.Errorf("%s %s; put the current data directory back if it exists; otherwise %s", loss.Path, LostWritesMessage, remedy)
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
