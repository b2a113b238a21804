package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Drain moves all replicas off a store, and returns once it has none and no move can
// still give it one, which the leader of every shard must confirm. The store
// takes no replica again; start it with an empty directory to reuse the machine.
func (c *Client) Drain(ctx context.Context, storeName string) error {
	// target becomes the ID, since another store can take over the name.
	target := storeName
	for isRequested := false; ; isRequested = true {
		cluster, err := c.getClusterStatus(ctx)
		if err != nil {
			return err
		}
		target = cluster.resolveStoreName(target)
		if !isRequested {
			if err := c.retireStore(ctx, &pb.RetireStoreRequest{Name: target}); err != nil {
				return err
			}
			continue
		}
		if !slices.ContainsFunc(cluster.Stores, func(store StoreStatus) bool {
			return (store.Name == target || store.ID == target) && store.State != "drained"
		}) {
			return nil
		}
		if err := rpc.Sleep(ctx, statusPollInterval); err != nil {
			return fmt.Errorf("store %q still has replicas, or not every shard has confirmed that none is on its way: %w", storeName, err)
		}
	}
}

// DeclareLost tells the cluster that the disk of a store that is down will not
// come back. Its replicas are rebuilt immediately, and restarted replicas stop waiting
// to hear from it. Data is safe as long as no other disk has been rolled back.
func (c *Client) DeclareLost(ctx context.Context, storeName string) error {
	return c.retireStore(ctx, &pb.RetireStoreRequest{Name: storeName, IsLost: true})
}

func (c *Client) retireStore(ctx context.Context, request *pb.RetireStoreRequest) error {
	_, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.RetireStore, request)
	if refusal, isStatus := status.FromError(err); err != nil && isStatus {
		return errors.New(refusal.Message())
	}
	return err
}
