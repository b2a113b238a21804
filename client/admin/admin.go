// Package admin has the operator calls of a cluster: status, the retirement of stores, the
// comparison of replicas, named feeds, backups, restores, upgrades, maintenance windows and events.
package admin

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Client makes operator calls over the connections of a client.Client, and has no state of its
// own. It is safe for concurrent use.
type Client struct {
	cluster   transactionClient
	internals clientInternals
	router    *routing.Router
	// fence is set during RunImportStep.
	fence *importFence
	// feedCallTimestamp is set by WithFeedCallTimestamp.
	feedCallTimestamp client.Timestamp
}

// transactionClient is the part of client.Client that operator calls use.
type transactionClient interface {
	CheckToken(ctx context.Context, token client.Token) error
	AllocateTimestamp(context.Context) (client.Timestamp, error)
	GetStableTimestamp(context.Context) (client.Timestamp, error)
	GetHistoryStart() client.Timestamp
	GetTimeline() client.Timeline
	CheckpointCommits(context.Context, client.Timeline) (client.Token, error)
	CountStores() int
	NewSnapshot(context.Context) (*client.Snapshot, error)
	NewSnapshotAt(context.Context, client.Timestamp) (*client.Snapshot, error)
	OpenSnapshot(context.Context, client.Token) (*client.Snapshot, error)
	CommitCheckpoint(context.Context, *client.Snapshot) error
	Update(context.Context, func(client.ReadWriter) error) (client.Timestamp, error)
}

type clientInternals interface {
	ConvertError(error) error
	ValidateTable(string) error
	EncodeWrites(write func(client.ReadWriter) error, use func(rowcodec.Batch)) error
	GetSpan(client.Range) (start, end []byte, err error)
	ImportWrites(ctx context.Context, command *pb.ImportCommand, write func(client.ReadWriter) error) error
	ValidateSubscription(client.Subscription) error
	BuildObservedColumn(subscription client.Subscription, registrationTimestamp, now client.Timestamp) *pb.ObservedColumn
}

// New returns a Client that is usable until cluster is closed.
func New(cluster *client.Client) *Client {
	internals := sealed.GetContent(cluster)
	return &Client{cluster: cluster, internals: internals, router: internals.GetRouter()}
}
