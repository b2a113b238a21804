package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// After a lost response, a retry finds its value stored whether its own call or another one
// has written it. Each request that writes leaves an outcome record in its first row, the
// primary row, and that record names the call.

// unansweredRequests has the primary rows of the requests for one value that have no response.
// It allocates only for a retry.
type unansweredRequests struct {
	lastPrimaryRow     string
	hasLast            bool
	earlierPrimaryRows []string
}

func (u *unansweredRequests) add(primaryRow string) {
	if u.hasLast && !slices.Contains(u.earlierPrimaryRows, u.lastPrimaryRow) {
		u.earlierPrimaryRows = append(u.earlierPrimaryRows, u.lastPrimaryRow)
	}
	u.lastPrimaryRow, u.hasLast = primaryRow, true
}

func (u *unansweredRequests) removeLast() { u.hasLast = false }

// ambiguousResult is a SetIdentical whose cell a request with one of primaryRows may have written.
type ambiguousResult struct {
	SetResult
	primaryRows []string
}

// writeKey identifies the outcome record of a conditional write.
type writeKey struct {
	primaryRow      string
	commitTimestamp Timestamp
}

// resolveWriters reports each of ambiguous, as SetWritten if this call has written its cell.
func (s *conditionalSet) resolveWriters(ctx context.Context, ambiguous []ambiguousResult) {
	isOwnByKey := map[writeKey]bool{}
	results := make([]SetResult, len(ambiguous))
	for index, result := range ambiguous {
		for _, primaryRow := range result.primaryRows {
			key := writeKey{primaryRow, result.Timestamp}
			isOwn, isKnown := isOwnByKey[key]
			if !isKnown {
				if isOwn, result.Err = s.isOwnWrite(ctx, key); result.Err != nil {
					break
				}
				isOwnByKey[key] = isOwn
			}
			if isOwn {
				result.Outcome = SetWritten
				break
			}
		}
		results[index] = result.SetResult
	}
	s.report(results)
}

// isOwnWrite reports whether key has an outcome record that names this call. It sends a
// rollback, since a deposed leader could answer a check with the absence of the record.
// That ends no transaction: none starts at a commit timestamp.
func (s *conditionalSet) isOwnWrite(ctx context.Context, key writeKey) (bool, error) {
	request := &pb.DecideRequest{Action: pb.DecideRequest_ROLL_BACK, StartTimestamp: uint64(key.commitTimestamp)}
	for {
		response, err := s.router.Decide(ctx, rowcodec.EncodeRowKey(s.column.Table, key.primaryRow), request)
		switch {
		case errors.Is(err, ErrUnavailable) && rpc.Sleep(ctx, timing.RenewalInterval) == nil:
			ctx = routing.WithoutUploadObserver(ctx)
		case err != nil:
			return false, convertError(cmp.Or(context.Cause(ctx), err))
		case response.Outcome == pb.DecideResponse_UNKNOWN:
			return false, fmt.Errorf("%w: the outcome record of the write at %s may have been collected", ErrSnapshotTooOld, key.commitTimestamp)
		default:
			return response.CallTimestamp == s.startTimestamp, nil
		}
	}
}
