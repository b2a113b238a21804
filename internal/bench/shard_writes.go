package bench

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
)

// getShardProbeKey returns a cell at the start of shard that nothing else uses.
func getShardProbeKey(shard admin.ShardStatus) (client.Key, error) {
	start, err := strconv.Unquote(`"` + shard.Start + `"`)
	table, row, _ := strings.Cut(start, ":")
	// The first shard has an empty start, and no table name sorts before "0".
	return client.Key{Table: cmp.Or(table, "0"), Row: row, Column: "\xffbench"}, err
}

// commitToEachShard returns once every shard has committed a transaction of its own. Each
// deletes a cell that does not exist, and so changes no answer.
func commitToEachShard(ctx context.Context, storage *client.Client, shards []admin.ShardStatus) error {
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		group.Go(func() error {
			key, err := getShardProbeKey(shard)
			for isPending := err == nil; isPending; isPending = client.IsTransient(err) && ctx.Err() == nil {
				_, err = storage.Update(ctx, func(transaction client.ReadWriter) error {
					transaction.Delete(key)
					return nil
				})
			}
			if err != nil {
				return fmt.Errorf("commit to the shard that starts at %s: %w", shard.Start, err)
			}
			return nil
		})
	}
	return group.Wait()
}
