package cli

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

// testSystem is a cluster with a gateway and a client.
type testSystem struct {
	testGateway
	cluster *clustertest.Cluster
	client  *client.Client
}

func startSystem(t *testing.T, options clustertest.Options) testSystem {
	cluster := clustertest.Start(t, options)
	return testSystem{startGatewayFor(t, strings.Join(cluster.Coordinators(), ",")), cluster, cluster.NewClient()}
}

func (s testSystem) writeCells(t *testing.T, write func(client.ReadWriter)) client.Timestamp {
	t.Helper()
	timestamp, err := s.client.Update(t.Context(), func(transaction client.ReadWriter) error {
		write(transaction)
		return nil
	})
	require.NoError(t, err)
	return timestamp
}

func (s testSystem) takeSnapshot(t *testing.T) *client.Snapshot {
	t.Helper()
	snapshot, err := s.client.NewSnapshot(t.Context())
	require.NoError(t, err)
	return snapshot
}

// runObservers returns once the observers have processed every change so far.
func (s testSystem) runObservers(t *testing.T, observers ...observer.Observer) {
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	defer worker.Wait()
	defer cancel()
	worker.Go(func() { _ = observer.Run(ctx, s.client, observer.Options{}, observers...) })
	require.NoError(t, observer.Register(ctx, s.client, observers...))
	for _, o := range observers {
		_, err := observer.Wait(ctx, s.client, o, s.takeSnapshot(t).Timestamp())
		require.NoError(t, err)
	}
}
