package clustertest_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

func TestClusterKeepsObservedWritesThroughPowerLoss(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, StoreCount: 3})
	c, ctx := cluster.NewClient(), t.Context()
	total := client.Key{Table: "totals", Column: "rows"}
	countRows := observer.Observer{Name: "count", Table: "items", Column: "value", Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		transaction.Add(total, int64(len(rows)))
		return nil
	}}
	require.NoError(t, observer.Register(ctx, c, countRows))
	require.NoError(t, c.Split(ctx, "items", "5"))
	committed, err := c.Update(ctx, func(transaction client.ReadWriter) error {
		for index := range 10 {
			transaction.Set(client.Key{Table: "items", Row: fmt.Sprint(index), Column: "value"}, []byte("x"))
		}
		return nil
	})
	require.NoError(t, err)

	random := rand.New(rand.NewPCG(1, 1))
	nodes := append(cluster.StoreNodes, cluster.CoordinatorNodes...)
	for _, node := range nodes {
		node.CutPower(random)
	}
	for _, node := range nodes {
		node.Start()
	}

	go func() { _ = observer.Run(ctx, c, observer.Options{}, countRows) }()
	watermark, err := observer.Wait(ctx, c, countRows, committed)
	require.NoError(t, err)
	snapshot, err := c.NewSnapshotAt(ctx, watermark.Visible)
	require.NoError(t, err)
	sum, err := snapshot.Sum(ctx, total)
	require.NoError(t, err)
	require.Equal(t, []int64{10}, sum.Values)
}
