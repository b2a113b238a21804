// Package workerclient has the calls of an observer's worker: assignments, claims and rounds.
package workerclient

import (
	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Client extends a client.Client, and has no state of its own.
type Client struct {
	*client.Client
	internals clientInternals
	router    *routing.Router
}

type clientInternals interface {
	ConvertError(error) error
	BeginAt(startTimestamp uint64, takeCells func([]client.Key, []*pb.Cell)) *client.Transaction
}

// New returns a Client that is usable until cluster is closed.
func New(cluster *client.Client) *Client {
	internals := sealed.GetContent(cluster)
	return &Client{Client: cluster, internals: internals, router: internals.GetRouter()}
}
