package initialload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The partitions coordinate through restore records. Those of the steps start with stepPrefix, and
// continue with the step and the partition. That of inputStep ends with an input ID. Only the first
// partition takes beginStep and sealStep, and finishes the load. Those of inputStep remain
// afterwards, so that a partition that was paused can tell whether the load has its input.
const (
	stepPrefix = "step/"
	beginStep  = "begin"
	inputStep  = "input"
	sealStep   = "seal"
	viewsStep  = "views"
)

// Stage tells a partition what to do before its next call of Advance.
type Stage string

// The stages of a partition.
const (
	// StageInput calls for ImportCandidates with all versions of the partition's input.
	StageInput Stage = "input"
	// StageViews calls for DeriveViews with each of Status.Cursors.
	StageViews Stage = "views"
	// StageWaiting lasts until Status.AwaitedPartitions have advanced.
	StageWaiting Stage = "waiting"
	// StageComplete means that the index serves.
	StageComplete Stage = "complete"
)

// Status is the state of one partition.
type Status struct {
	Stage Stage
	// InputID is that with which the partition has ended its input, or empty.
	InputID           string
	AwaitedPartitions []client.Partition
	// Cursors has the starts of the ranges that remain of the partition's RangeCount.
	Cursors    []Cursor
	RangeCount int
	// Attempt is for the later calls of the partition. It is zero before the load begins, and after it.
	Attempt admin.ImportAttempt
}

// Load is one partition of an initial load. All its state is in the cluster.
type Load struct {
	cluster   *client.Client
	admin     *admin.Client
	metadata  *metadata.Cache
	ranking   *ranking.Views
	partition client.Partition
	options   admin.RestoreOptions
}

// NewRestoreOptions describes an import into an index that has no page and no block.
func NewRestoreOptions(backupID string) admin.RestoreOptions {
	return admin.RestoreOptions{BackupID: backupID, MetadataTable: schema.MetadataTable, IgnoredRows: blocklist.ListFenceRows()}
}

// New sends no request.
func New(cluster *client.Client, cache *metadata.Cache, rankingViews *ranking.Views, partition client.Partition) *Load {
	options := NewRestoreOptions(admin.InitialLoadPrefix)
	if !partition.IsWhole() {
		options.BackupID += fmt.Sprintf(" in %d partitions", partition.Count)
	}
	return &Load{cluster, admin.New(cluster), cache, rankingViews, partition, options}
}

// RunStep is admin.Client.RunImportStep. Only the calls of step's argument belong to attempt.
func (l *Load) RunStep(ctx context.Context, attempt admin.ImportAttempt, step func(*Load) error) error {
	return l.admin.RunImportStep(ctx, l.options, attempt, func(operator *admin.Client) error {
		fenced := *l
		fenced.admin = operator
		return step(&fenced)
	})
}

// GetTargetID is equal in all partitions whose ImportCandidates have the same effect.
func (l *Load) GetTargetID() string {
	return l.options.BackupID + string(l.admin.GetImportTimelineID())
}

// IsVersion8 reports whether the load began at cluster version 8 or later. A repeated batch must
// follow the rules of its first attempt, which may have preceded the upgrade.
func (l *Load) IsVersion8(ctx context.Context) (bool, error) {
	return l.admin.HasKeyedCandidates(ctx, l.options)
}

// ImportCandidates stores the versions that write sets in schema.PageTable, one for each cell.
func (l *Load) ImportCandidates(ctx context.Context, write func(client.ReadWriter) error) error {
	return l.admin.ImportCandidates(ctx, l.options.BackupID, write)
}

// Advance takes the steps that are due. inputID is empty until all input of the partition has been
// imported. It fails with admin.ErrRestoreRefused if the cluster has data or another import.
func (l *Load) Advance(ctx context.Context, inputID string) (Status, error) {
	if inputID == "" {
		if err := l.beginImport(ctx); err != nil {
			return Status{}, err
		}
	}
	for {
		records, err := l.admin.FindRestoreRecords(ctx, l.options, stepPrefix)
		if err != nil {
			return Status{}, err
		}
		steps := stepSet(slices.Sorted(maps.Keys(records)))
		status, err := l.takeStep(ctx, steps, inputID)
		if err != nil {
			return Status{}, err
		} else if status.Stage == "" {
			continue
		}
		status.InputID, _ = steps.findStep(inputStep, l.partition.Index)
		if status.Stage != StageComplete && steps.hasStep(beginStep, 0) {
			status.Attempt, err = l.admin.NewImportAttempt(ctx, l.options)
		}
		for index := range status.Cursors {
			status.Cursors[index].Checkpoint = status.Attempt.Checkpoint
		}
		return status, err
	}
}

func (l *Load) beginImport(ctx context.Context) (err error) {
	if l.partition.Index > 0 {
		err = l.admin.CheckRestore(ctx, l.options)
	} else if err = l.admin.BeginRestore(ctx, l.options); err == nil {
		err = l.recordStep(ctx, beginStep, "")
	}
	if errors.Is(err, admin.ErrRestoreRefused) {
		if hasFinished, _ := l.admin.HasFinishedRestore(ctx, l.options); hasFinished {
			// The run that finished the load may have been interrupted before this step.
			if err := l.deleteRecords(ctx); err != nil {
				return err
			}
			return fmt.Errorf("%w: the cluster has already completed an %s", admin.ErrRestoreRefused, l.options.BackupID)
		}
	}
	return err
}

// takeStep returns a status without a stage if it has recorded a step.
func (l *Load) takeStep(ctx context.Context, steps stepSet, inputID string) (Status, error) {
	isInputUnrecorded := inputID != "" && !slices.Contains(steps, formatStep(inputStep, l.partition.Index)+inputID)
	switch {
	case isInputUnrecorded && steps.hasStep(inputStep, l.partition.Index) && (steps.hasStep(sealStep, 0) || !steps.hasStep(beginStep, 0)):
		return Status{}, fmt.Errorf("%w: another run has ended partition %s with other input; ingest this input again after the load", admin.ErrRestoreRefused, l.partition)
	case !steps.hasStep(beginStep, 0) && inputID != "":
		return Status{Stage: StageComplete}, l.requireFinished(ctx)
	case !steps.hasStep(beginStep, 0):
		return l.newWaitingStatus(nil), nil
	case !steps.hasStep(inputStep, l.partition.Index) && inputID == "":
		return Status{Stage: StageInput}, nil
	case isInputUnrecorded:
		return Status{}, l.recordStep(ctx, inputStep, inputID)
	case !steps.hasStep(sealStep, 0):
		if pending := steps.listPending(inputStep, l.partition.GetCount()); len(pending) > 0 || l.partition.Index > 0 {
			return l.newWaitingStatus(pending), nil
		}
		return Status{}, l.sealInput(ctx)
	case !steps.hasStep(viewsStep, l.partition.Index):
		if status, err := l.listRemainingRanges(ctx); err != nil || len(status.Cursors) > 0 {
			return status, err
		}
		return Status{}, l.recordStep(ctx, viewsStep, "")
	}
	if pending := steps.listPending(viewsStep, l.partition.GetCount()); len(pending) > 0 {
		return l.newWaitingStatus(pending), nil
	}
	if l.partition.Index == 0 {
		return Status{Stage: StageComplete}, l.finishImport(ctx)
	}
	if isOpen, err := l.admin.HasOpenedAllShards(ctx, l.options); err != nil || !isOpen {
		return l.newWaitingStatus(nil), err
	}
	return Status{Stage: StageComplete}, l.deleteRecords(ctx)
}

// newWaitingStatus waits for the first partition if pending is empty.
func (l *Load) newWaitingStatus(pending []client.Partition) Status {
	if len(pending) == 0 {
		pending = []client.Partition{{Count: l.partition.Count}}
	}
	return Status{Stage: StageWaiting, AwaitedPartitions: pending}
}

// requireFinished tells a load whose records were deleted at its end from one that has not begun.
func (l *Load) requireFinished(ctx context.Context) error {
	hasFinished, err := l.admin.HasFinishedRestore(ctx, l.options)
	if err == nil && !hasFinished {
		return fmt.Errorf("%w: the cluster has no %s; it may have been replaced or rolled back", admin.ErrRestoreRefused, l.options.BackupID)
	}
	return err
}

func (l *Load) recordStep(ctx context.Context, step, suffix string) error {
	return l.admin.AddRestoreRecord(ctx, l.options, stepPrefix+formatStep(step, l.partition.Index)+suffix, "")
}

// finishImport keeps the registrations of the index's own observers. Each other one gets a backfill.
func (l *Load) finishImport(ctx context.Context) error {
	state, err := l.ranking.GetState(ctx)
	if err == nil && state.Phase.IsEnabled() {
		err = l.admin.ImportBatch(ctx, l.options.BackupID, 0, func(writer client.ReadWriter) error {
			writer.Set(schema.RankingPhaseKey, []byte(ranking.PhaseFilling))
			return nil
		})
	}
	if err != nil {
		return err
	}
	subscriptions, err := l.cluster.ListSubscriptions(ctx)
	if err != nil {
		return err
	}
	subscriptions = slices.DeleteFunc(subscriptions, func(s client.Subscription) bool {
		return s.Observer != schema.ObserverName && s.Observer != ranking.ObserverName
	})
	if err := l.admin.FinishRestore(ctx, l.options.BackupID, subscriptions); err != nil {
		return err
	}
	return l.deleteRecords(ctx)
}

func (l *Load) deleteRecords(ctx context.Context) error {
	return l.admin.DeleteOtherRestoreRecords(ctx, l.options, stepPrefix+inputStep+"/")
}

// stepSet has the sorted names of the records with stepPrefix, without that.
type stepSet []string

func formatStep(step string, partitionIndex int) string {
	return fmt.Sprintf("%s/%d/", step, partitionIndex)
}

func (s stepSet) findStep(step string, partitionIndex int) (suffix string, exists bool) {
	prefix := formatStep(step, partitionIndex)
	if index, _ := slices.BinarySearch(s, prefix); index < len(s) && strings.HasPrefix(s[index], prefix) {
		return s[index][len(prefix):], true
	}
	return "", false
}

func (s stepSet) hasStep(step string, partitionIndex int) bool {
	_, exists := s.findStep(step, partitionIndex)
	return exists
}

// listPending returns the partitions that have not recorded step.
func (s stepSet) listPending(step string, partitionCount int) (pending []client.Partition) {
	for index := range partitionCount {
		if !s.hasStep(step, index) {
			pending = append(pending, client.Partition{Index: index, Count: partitionCount})
		}
	}
	return pending
}
