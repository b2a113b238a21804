package protocol_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/observer"
)

func TestBacklogOfQuarantinedRowsAdmitsTheirCorrection(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const maxBacklog, rowCount = 2, 20
		f := startFixture(t, clustertest.Options{MaxBacklog: maxBacklog})
		validator := newThrottlingWriter("a", "b")
		validator.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			for _, row := range rows {
				if cell, err := transaction.Get(ctx, client.Key{Table: "t", Row: row, Column: "a"}); err != nil || string(cell.Value) != "valid" {
					return errors.Join(err, errors.New("the value is invalid"))
				}
			}
			return nil
		}
		writeRows := func(count int, value string) error {
			_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
				for index := range count {
					transaction.Set(client.Key{Table: "t", Row: fmt.Sprint(index), Column: "a"}, []byte(value))
				}
				return nil
			})
			return err
		}
		require.NoError(t, observer.Register(f.ctx, f.client, validator))
		require.NoError(t, writeRows(rowCount, "invalid"))
		f.cluster.StartWorker(validator)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, writeRows(rowCount+1, "valid"), client.ErrOverloaded, "the last row is new")

		require.NoError(t, writeRows(rowCount, "valid"))
		f.cluster.WaitForObserver(validator)
	})
}
