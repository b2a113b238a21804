package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/recovery/salvage"
	"github.com/cutwater/cutwater/proto/pb"
)

const defaultRecoverTimeout = 2 * time.Minute

// recoveredRange is a salvage.Range as it is printed.
type recoveredRange struct {
	ShardID uint64 `json:"shard_id"`
	Start   string `json:"start"`
	End     string `json:"end"`
	// SourceStore is empty if no copy of the rows is left.
	SourceStore   string           `json:"source_store"`
	LastTimestamp client.Timestamp `json:"last_timestamp"`
}

func newRecoverShardsCommand() *cobra.Command {
	var (
		coordinators            []string
		security                nodeSecurity
		acceptsDataLoss, isJSON bool
		timeout                 = defaultRecoverTimeout
	)
	command := &cobra.Command{
		Use:   "recover-shards --coordinators ADDRESSES",
		Short: "Bring back shards that have lost a majority of their replicas; may lose data",
		Long: `Bring back the shards whose majority was on stores named in declare-lost. Each
continues from its newest surviving replica, or empty if it has none. Commits that
only the lost stores had are gone, and transactions may be left half applied.

Without --accept-data-loss it lists the ranges, changes nothing and exits with 1.
It talks to the coordinators and the stores, so it needs no gateway.`,
		Example: "  cutwater declare-lost store-2 && cutwater declare-lost store-3\n  cutwater recover-shards\n  cutwater recover-shards --accept-data-loss",
		Args:    requireNoArguments,
	}
	addCoordinatorsFlag(command, &coordinators)
	security.addFlags(command)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "recover the ranges, and bar the lost stores from returning")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	addDurationFlag(command, &timeout, "timeout", "fail after this long")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if coordinators, err = resolveCoordinators(coordinators, false); err != nil {
			return err
		}
		if err := security.load(command, coordinators, newNodeLogger(command.ErrOrStderr(), slog.LevelWarn, false)); err != nil {
			return err
		}
		router, err := routing.New(coordinators, security.dialOptions)
		if err != nil {
			return err
		}
		defer router.Close()
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		run := salvage.Plan
		if acceptsDataLoss {
			run = salvage.Run
		}
		ranges, err := run(ctx, router)
		if err != nil {
			return fmt.Errorf("recover-shards: %w", err)
		}
		if err := printRecoveredRanges(command.OutOrStdout(), isJSON, ranges); err != nil {
			return err
		}
		if !acceptsDataLoss {
			return errors.New("nothing was changed; --accept-data-loss recovers these ranges, without the commits that only the lost stores had")
		}
		fmt.Fprintln(command.ErrOrStderr(), "These ranges serve again, and may lack commits. Run 'cutwater verify --repair', repeat the recent block and unblock commands, then ingest the recent crawl again.")
		return nil
	}
	return command
}

func printRecoveredRanges(output io.Writer, isJSON bool, ranges []salvage.Range) error {
	results := make([]recoveredRange, len(ranges))
	for index, r := range ranges {
		results[index] = recoveredRange{r.ShardID, pb.FormatRowKey(r.Start), pb.FormatRowKey(r.End), r.SourceStore, client.Timestamp(r.LastTimestamp)}
	}
	return writeResult(output, isJSON, map[string]any{"ranges": results}, func(rows table) {
		rows.addRow("SHARD", "START", "END", "SURVIVING COPY", "LAST COMMIT APPLIED")
		for _, r := range results {
			lastCommit := "-"
			if r.LastTimestamp != 0 {
				lastCommit = r.LastTimestamp.Time().UTC().Format(time.RFC3339)
			}
			rows.addRow(r.ShardID, truncateText(cmp.Or(r.Start, "-"), maxShardKeyLength), truncateText(r.End, maxShardKeyLength), cmp.Or(r.SourceStore, "none: all rows are lost"), lastCommit)
		}
	})
}
