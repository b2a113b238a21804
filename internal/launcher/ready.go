package launcher

import (
	"context"

	"github.com/cutwater/cutwater/internal/api"
)

// checkServing returns nil if the gateway has opened the index.
func (c *Cluster) checkServing(ctx context.Context) error {
	gateway, err := api.NewClientWithCredentials(c.GetEndpoint(), c.credentials)
	if err != nil {
		return err
	}
	defer gateway.Close()
	return gateway.CheckReady(ctx)
}
