package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/proto/pb"
)

// Two clusters that run at the same time allocate timestamps from the same range, so their
// order does not tell which index a snapshot is of. Cursors and parameter index_id name the
// index. That leaves the clients that store only a timestamp, and a cluster whose directories
// have all been rolled back, which keeps its ID. For those the coordinators check the timestamp
// itself. The snapshots of feeds, exports and backups are checkpoints of package client, whose
// tag is a 16-bit hash of the ID.

func computeIndexTag(indexID client.Timestamp) uint16 {
	return uint16(xxh3.HashString(indexID.String()))
}

// openTaggedSnapshot returns a fresh snapshot whose timestamp is a checkpoint of this index.
func (s *service) openTaggedSnapshot(ctx context.Context) (*client.Snapshot, error) {
	return s.cluster.NewCheckpoint(ctx, computeIndexTag(s.index.GetCreationTimestamp()))
}

// checkIndexID refuses an expectedID other than zero and the ID of this index.
func (s *service) checkIndexID(ctx context.Context, expectedID client.Timestamp) error {
	// It may be the start of a history that only a new timestamp reveals.
	if expectedID > s.index.GetCreationTimestamp() {
		if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
			return err
		}
	}
	if indexID := s.index.GetCreationTimestamp(); expectedID != 0 && expectedID != indexID {
		return newError(api.CodeSnapshotTooOld, "the request continues work on index %s, but the gateway serves index %s: the cluster was replaced, restored or recovered; "+
			"start again without the earlier snapshot, cursor or checkpoint, and a change feed from a new export", expectedID, indexID)
	}
	return nil
}

// checkSnapshotOrigin refuses the timestamp of parameter name if it is evidently not of this
// index. A new cluster has no garbage collection that would refuse it.
func (s *service) checkSnapshotOrigin(ctx context.Context, name string, timestamp client.Timestamp, advice string) error {
	if timestamp == 0 {
		return nil
	}
	initialID := s.index.GetCreationTimestamp()
	var err error
	if timestamp > initialID {
		err = s.cluster.CheckTimestamp(ctx, timestamp, computeIndexTag(initialID))
	}
	switch indexID := s.index.GetCreationTimestamp(); {
	case indexID != initialID:
		// The check has revealed a new history.
		return s.checkSnapshotOrigin(ctx, name, timestamp, advice)
	case timestamp < indexID:
		return newError(api.CodeSnapshotTooOld, "%s is %s, which precedes the creation of this index at %s; %s", name, timestamp, indexID, advice)
	case errors.Is(err, client.ErrSnapshotTooOld):
		return newError(api.CodeSnapshotTooOld, "%s is %s, which index %s has not returned: it is of another index, or of commits that a rollback of the data directories has lost, "+
			"or was computed and is not the first or last timestamp of its millisecond; %s",
			name, timestamp, indexID, advice)
	}
	return err
}

// checkFeedCheckpoint is checkSnapshotOrigin for either end of a batch. That accepts each millisecond
// boundary, but one at which no batch of this history can end is a checkpoint of a lost history.
func (s *service) checkFeedCheckpoint(ctx context.Context, name string, timestamp client.Timestamp, advice string) error {
	if err := s.checkSnapshotOrigin(ctx, name, timestamp, advice); err != nil || timestamp == 0 || !pb.IsMillisecondBoundary(uint64(timestamp)) {
		return err
	}
	snapshot, err := s.cluster.NewCheckpointAt(ctx, timestamp, computeIndexTag(s.index.GetCreationTimestamp()))
	if err == nil && snapshot.Timestamp() != timestamp {
		return newError(api.CodeSnapshotTooOld, "%s is %s, which is in the downtime of a reboot of all coordinators, and so may be of commits that a rollback of the data directories has lost; %s",
			name, timestamp, advice)
	}
	return err
}

// recheckSnapshotOrigin is checkSnapshotOrigin after a long read, whose retries may have continued
// on directories that were rolled back. The new timestamp updates the client's epoch.
func (s *service) recheckSnapshotOrigin(ctx context.Context, name string, timestamp client.Timestamp, advice string) error {
	if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
		return err
	}
	return s.checkSnapshotOrigin(ctx, name, timestamp, advice)
}

// checkLowerBound is checkSnapshotOrigin for a lower bound of the snapshot. That may precede the
// index, as a commit_timestamp from before a restore does.
func (s *service) checkLowerBound(ctx context.Context, name string, timestamp client.Timestamp) error {
	if timestamp <= s.index.GetCreationTimestamp() {
		return nil
	}
	err := s.checkSnapshotOrigin(ctx, name, timestamp, "ingest the input again, or pass a timestamp that this cluster has returned")
	// The check may have revealed a new history.
	if timestamp <= s.index.GetCreationTimestamp() {
		return nil
	}
	return err
}

// callHandler runs the handler of the route on the index that parameter index_id names, if any.
func (r *route) callHandler(ctx context.Context, s *service, incoming *request) (any, error) {
	if !incoming.parameters.Has(api.ParameterIndexID) {
		return r.handle(s, ctx, incoming)
	}
	expectedID, err := incoming.getTimestamp(api.ParameterIndexID)
	if err == nil && expectedID == 0 {
		err = newInvalidRequestError("parameter index_id is 0, expected the index_id of an earlier answer")
	}
	if err := cmp.Or(err, s.checkIndexID(ctx, expectedID)); err != nil {
		return nil, err
	}
	response, err := r.handle(s, ctx, incoming)
	if err != nil || response == nil {
		return nil, err
	}
	// The handler may have learnt of a new history.
	return response, s.checkIndexID(ctx, expectedID)
}
