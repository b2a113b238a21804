package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// checksumAttemptCount allows for a replica that restarts, or catches up by
	// snapshot, while the checksums are being computed.
	checksumAttemptCount = 3
	// storesPerChecksum makes about every other store hash a replica at any time.
	storesPerChecksum = 6
)

// ReplicaMismatch is a shard whose replicas differ at the same log index.
type ReplicaMismatch struct {
	ShardID uint64 `json:"shard_id"`
	// Checksums has the checksum of each replica, by store name, or by ID where two share a name.
	Checksums map[string]string `json:"checksums"`
}

// CompareReplicas makes every replica of every shard hash its data, and returns
// the shards whose replicas differ. It fails with ErrUnavailable if a replica cannot
// be reached.
func (c *Client) CompareReplicas(ctx context.Context) ([]ReplicaMismatch, error) {
	boundaries, err := c.router.ListBoundaries(ctx, nil, rowcodec.MaxRow)
	if err != nil {
		return nil, err
	}
	starts, ends := slices.Concat([][]byte{{}}, boundaries), append(boundaries, rowcodec.MaxRow)
	mismatches := make([][]ReplicaMismatch, len(starts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(c.cluster.CountStores()/storesPerChecksum + 1)
	for index := range starts {
		group.Go(func() (err error) {
			mismatches[index], err = c.compareReplicasInSpan(ctx, starts[index], ends[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// A shard that has merged concurrently is in two spans.
	return slices.CompactFunc(slices.Concat(mismatches...), func(first, second ReplicaMismatch) bool { return first.ShardID == second.ShardID }), nil
}

func (c *Client) compareReplicasInSpan(ctx context.Context, start, end []byte) ([]ReplicaMismatch, error) {
	var mismatches []ReplicaMismatch
	for bytes.Compare(start, end) < 0 {
		var shard *pb.ShardDescriptor
		var checksums map[string]string
		var err error
		for range checksumAttemptCount {
			if shard, checksums, err = c.collectChecksums(ctx, start); err == nil || rpc.Sleep(ctx, time.Second) != nil {
				break
			}
		}
		if err != nil {
			return nil, c.internals.ConvertError(err)
		}
		distinct := map[string]bool{}
		for _, checksum := range checksums {
			distinct[checksum] = true
		}
		if len(distinct) > 1 {
			mismatches = append(mismatches, ReplicaMismatch{ShardID: shard.Id, Checksums: checksums})
		}
		start = shard.End
	}
	return mismatches, nil
}

// awaitChecksum outlasts broken connections, since the store continues hashing. It fails after
// checksumAttemptCount consecutive requests without a response.
func (c *Client) awaitChecksum(ctx context.Context, nodeID uint64, command *pb.ChecksumCommand) (*pb.Response, error) {
	for failureCount := 0; ; {
		response, err := c.router.CallStore(ctx, nodeID, &pb.Request{Body: &pb.Request_AwaitChecksum{AwaitChecksum: command}})
		failure, hasResponded := errors.AsType[*pb.Failure](err)
		if failure.GetCode() == pb.Failure_PENDING && hasResponded {
			failureCount = 0
		} else if failureCount++; err == nil || hasResponded || failureCount == checksumAttemptCount || rpc.Sleep(ctx, time.Second) != nil {
			return response, err
		}
	}
}

func (c *Client) collectChecksums(ctx context.Context, row []byte) (*pb.ShardDescriptor, map[string]string, error) {
	checksumID, err := c.router.AllocateTimestamp(ctx)
	if err != nil {
		return nil, nil, err
	}
	command := &pb.ChecksumCommand{ChecksumId: checksumID}
	started, err := c.router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_StartChecksum{StartChecksum: command}})
	if err = errors.Join(err, c.router.Refresh(ctx, row)); err != nil {
		return nil, nil, err
	}
	checksums, indexes := map[string]string{}, map[uint64]bool{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	stores, members := c.router.GetDirectory().Stores, started.Shard.Membership.Members
	for _, member := range members {
		if member.IsLearner {
			continue
		}
		group.Go(func() {
			response, callError := c.awaitChecksum(ctx, member.NodeId, command)
			name := stores[member.NodeId].GetName()
			if slices.ContainsFunc(members, func(other *pb.Member) bool { return other != member && stores[other.NodeId].GetName() == name }) {
				name = formatNodeID(member.NodeId)
			}
			mutex.Lock()
			defer mutex.Unlock()
			indexes[response.GetChecksumIndex()] = true
			if checksums[name] = fmt.Sprintf("%x", response.GetChecksum()); callError != nil {
				err = fmt.Errorf("checksum of shard %d on store %q: %s", started.Shard.Id, name, callError.Error())
				if _, hasResponded := errors.AsType[*pb.Failure](callError); !hasResponded {
					err = fmt.Errorf("%w: %w", client.ErrUnavailable, err)
				}
			}
		})
	}
	group.Wait()
	if err == nil && len(indexes) > 1 {
		err = fmt.Errorf("the replicas of shard %d computed their checksums at different log indexes", started.Shard.Id)
	}
	return started.Shard, checksums, err
}
