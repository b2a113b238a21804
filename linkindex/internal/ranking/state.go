package ranking

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// Phase is the value of schema.RankingPhaseKey.
type Phase string

const (
	// PhaseUndecided lasts from the creation or the upgrade of an index until Views.Configure.
	PhaseUndecided Phase = ""
	// PhaseDisabled is final.
	PhaseDisabled Phase = "disabled"
	// PhaseFilling has the updates of the pages with a cell in CountedColumn.
	PhaseFilling Phase = "filling"
	// PhaseComplete is final. It has the updates of all pages.
	PhaseComplete Phase = "complete"
)

// IsEnabled reports whether the first stage queues updates.
func (p Phase) IsEnabled() bool { return p == PhaseFilling || p == PhaseComplete }

// IsFinal reports whether the phase lasts as long as the timeline.
func (p Phase) IsFinal() bool { return p == PhaseDisabled || p == PhaseComplete }

// State is a Phase that holds from the snapshot Since on.
type State struct {
	Phase Phase
	Since client.Timestamp
}

// ReadState returns the state at the snapshot of reader.
func ReadState(ctx context.Context, reader client.Reader) (State, error) {
	cells, err := reader.BatchGet(ctx, []client.Key{schema.SchemaVersionKey, schema.RankingPhaseKey})
	// The restore of an earlier schema leaves the phase of the index that it has replaced.
	if err != nil || string(cells[0].Value) != schema.SchemaVersion {
		return State{}, err
	}
	return State{Phase(cells[1].Value), cells[1].Timestamp}, nil
}

// Views is a handle on the ranking views of an index. It is safe for concurrent use.
type Views struct {
	// RefillCache, unless it is nil, is called if GetState finds the shard unavailable. It may call SetKnownState.
	RefillCache func(context.Context)

	cluster    *client.Client
	metadata   *metadata.Cache
	finalState atomic.Pointer[timelineState]
	watermarks watermarkHistory
	pacer      pacer
	// largeRunSlot admits one run above maxRunValueBytes.
	largeRunSlot *semaphore.Weighted
	cacheBytes   atomic.Int64
	batches      batchPool
	caches       [bucketCount]atomic.Pointer[cellCache]
}

type timelineState struct {
	State
	timeline client.Timeline
}

// New returns the ranking views of the index of cluster.
func New(cluster *client.Client, cache *metadata.Cache) *Views {
	return &Views{cluster: cluster, metadata: cache, largeRunSlot: semaphore.NewWeighted(1)}
}

// GetState returns the current state. It sends no request once it has read a final one.
func (v *Views) GetState(ctx context.Context) (State, error) {
	if cached, isCached := v.getCachedState(v.cluster.GetTimeline()); isCached {
		return cached, nil
	}
	snapshot, err := v.cluster.NewSnapshot(ctx)
	if err != nil {
		return State{}, err
	}
	state, err := v.getStateAt(ctx, snapshot, snapshot.Timestamp())
	if errors.Is(err, client.ErrUnavailable) && v.RefillCache != nil {
		v.RefillCache(ctx)
		if cached, isCached := v.getCachedState(v.cluster.GetTimeline()); isCached {
			return cached, nil
		}
	}
	return state, err
}

func (v *Views) getCachedState(timeline client.Timeline) (_ State, isCached bool) {
	if cached := v.finalState.Load(); cached != nil && cached.timeline == timeline {
		return cached.State, true
	}
	return State{}, false
}

// SetKnownState caches a state that was read in timeline, if it is final.
func (v *Views) SetKnownState(state State, timeline client.Timeline) {
	if state.Phase.IsFinal() {
		v.finalState.Store(&timelineState{state, timeline})
	}
}

// getStateAt returns the state at timestamp, which is that of reader.
func (v *Views) getStateAt(ctx context.Context, reader client.Reader, timestamp client.Timestamp) (State, error) {
	timeline := v.cluster.GetTimeline()
	if cached, isCached := v.getCachedState(timeline); isCached && cached.Since <= timestamp {
		return cached, nil
	}
	state, err := ReadState(ctx, reader)
	v.SetKnownState(state, timeline)
	return state, err
}

// Configure ends PhaseUndecided, and has no effect in another phase or before the upgrade of the schema.
// Views that have lost their phase in a recovery are enabled whatever isEnabled is.
func (v *Views) Configure(ctx context.Context, isEnabled bool) error {
	if state, err := v.GetState(ctx); err != nil || state.Phase.IsFinal() {
		return err
	}
	_, err := v.cluster.Update(ctx, func(transaction client.ReadWriter) error {
		if isUndecided, err := isPhaseUndecided(ctx, transaction); err != nil || !isUndecided {
			return err
		}
		phase := PhaseDisabled
		hasRows, err := hasStoredRows(ctx, transaction)
		if err == nil && (isEnabled || hasRows) {
			phase, err = v.prepareTables(ctx, transaction, hasRows)
		}
		transaction.Set(schema.RankingPhaseKey, []byte(phase))
		return err
	})
	if err == nil {
		err = v.completeEmptyIndex(ctx)
	}
	if err != nil {
		return fmt.Errorf("configure the ranking views: %w", err)
	}
	return nil
}

// prepareTables returns the first phase of enabled views.
func (v *Views) prepareTables(ctx context.Context, transaction client.ReadWriter, hasRows bool) (Phase, error) {
	// The first stage writes to updateTable, where it must not queue behind the second stage's entries.
	for _, table := range []string{Tables[0], updateTable} {
		if err := v.cluster.Split(ctx, table, ""); err != nil {
			return "", fmt.Errorf("split at table %s: %w", table, err)
		}
	}
	if err := observer.Register(ctx, v.cluster, v.Observer()); err != nil {
		return "", err
	}
	// A recovery may have lost the phase. A second fill would count each page twice.
	if hasRows {
		return PhaseComplete, nil
	}
	transaction.Set(client.Key{Table: schema.MetadataTable, Row: fillRowPrefix, Column: schema.ValueColumn}, nil)
	return PhaseFilling, nil
}

// HasLostPhase reports whether the index is in PhaseUndecided although its ranking views have rows.
func HasLostPhase(ctx context.Context, reader client.Reader) (bool, error) {
	if isUndecided, err := isPhaseUndecided(ctx, reader); err != nil || !isUndecided {
		return false, err
	}
	return hasStoredRows(ctx, reader)
}

// isPhaseUndecided is false before the upgrade of the schema.
func isPhaseUndecided(ctx context.Context, reader client.Reader) (bool, error) {
	cells, err := reader.BatchGet(ctx, []client.Key{schema.SchemaVersionKey, schema.RankingPhaseKey})
	return err == nil && string(cells[0].Value) == schema.SchemaVersion && Phase(cells[1].Value) == PhaseUndecided, err
}

// hasStoredRows reads every table, since a recovery may have emptied some.
func hasStoredRows(ctx context.Context, reader client.Reader) (bool, error) {
	for _, table := range Tables {
		if isEmpty, err := isTableEmpty(ctx, reader, table, schema.ValueColumn); err != nil || !isEmpty {
			return err == nil, err
		}
	}
	return false, nil
}

func isTableEmpty(ctx context.Context, reader client.Reader, table, column string) (bool, error) {
	cells, err := schema.CollectRows(reader.Scan(ctx, client.Range{Table: table, Column: column, Limit: 1}))
	return len(cells) == 0, err
}
