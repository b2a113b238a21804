package gateway

import (
	"cmp"
	"context"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// Two clusters that run at the same time allocate timestamps from the same range, so their
// order does not tell which index a snapshot is of. Cursors and parameter index_id name the
// index. The snapshots of feeds, exports and backups also have a 16-bit hash of its ID as
// their tag, for the clients that store only a timestamp.

func computeIndexTag(indexID client.Timestamp) uint16 {
	return uint16(xxh3.HashString(indexID.String()))
}

// openTaggedSnapshot returns a fresh snapshot with the tag of this index.
func (s *service) openTaggedSnapshot(ctx context.Context) (*client.Snapshot, error) {
	return s.cluster.NewTaggedSnapshot(ctx, computeIndexTag(s.index.GetCreationTimestamp()))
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
	tag, isTagged := timestamp.GetTag()
	if isTagged && tag != computeIndexTag(s.index.GetCreationTimestamp()) {
		// It may be of a history that only a new timestamp reveals.
		if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
			return err
		}
	}
	switch indexID := s.index.GetCreationTimestamp(); {
	case timestamp == 0:
	case timestamp < indexID:
		return newError(api.CodeSnapshotTooOld, "%s is %s, which precedes the creation of this index at %s; %s", name, timestamp, indexID, advice)
	case isTagged && tag != computeIndexTag(indexID):
		return newError(api.CodeSnapshotTooOld, "%s is %s, which is a snapshot of another index than %s; %s", name, timestamp, indexID, advice)
	}
	return nil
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
