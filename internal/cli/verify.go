package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

func newVerifyCommand() *cobra.Command {
	var verifyOptions api.VerifyOptions
	command, options := newClientCommand(&cobra.Command{
		Use:   "verify",
		Short: "Recompute the views from the pages and compare",
		Long: `Recompute all four views from the pages at one snapshot, and name the rows that
differ. Also check that every version at or below the watermark is indexed. The
exit code is 1 if anything differs. The command works under load.

With --repair, correct every row that differs and then verify. That also works
under load, and is safe to interrupt or to run twice at once.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		response, err := verifyViews(ctx, connection, verifyOptions)
		if err != nil {
			return err
		}
		err = connection.printResult(response, func(rows table) { addVerifyRows(rows, response, verifyOptions) })
		return errors.Join(describeVerifyFailure(response), err)
	})
	command.Flags().BoolVar(&verifyOptions.CompareReplicas, "replicas", false, "also compare the replicas of every shard")
	command.Flags().BoolVar(&verifyOptions.Repair, "repair", false, "correct the rows that differ")
	options.addTimeoutFlag(command, 0)
	return command
}

func verifyViews(ctx context.Context, connection *connection, options api.VerifyOptions) (*api.VerifyResponse, error) {
	defer connection.stderr.showElapsed("verifying")()
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.VerifyResponse, error) {
		return connection.gateway.Verify(ctx, options)
	})
	if err != nil {
		return nil, fmt.Errorf("verification did not finish: %w", err)
	}
	return response, nil
}

func addVerifyRows(rows table, response *api.VerifyResponse, options api.VerifyOptions) {
	for _, difference := range response.Repaired {
		rows.addRow("repaired " + formatDifference(difference))
	}
	if options.Repair {
		rows.addRow("made " + formatCount(response.RepairedCount, "correction"))
	}
	for _, difference := range response.Differences {
		rows.addRow(formatDifference(difference))
	}
	for _, mismatch := range response.ReplicaMismatches {
		var checksums []string
		for _, storeName := range slices.Sorted(maps.Keys(mismatch.Checksums)) {
			checksums = append(checksums, storeName+" has "+mismatch.Checksums[storeName])
		}
		rows.addRow(fmt.Sprintf("replicas: shard %d: checksums differ: %s", mismatch.ShardID, strings.Join(checksums, ", ")))
	}
	if !response.OK {
		return
	}
	rows.addRow(fmt.Sprintf("ok: the views equal their recomputation at snapshot %s", response.Timestamp))
	rows.addRow("checked " + formatRowCounts(response.RowCounts))
	if response.PendingPages > 0 {
		rows.addRow("newer than the watermark and not yet indexed: " + formatCount(response.PendingPages, "page"))
	}
	if options.CompareReplicas {
		rows.addRow("the replicas of every shard are equal")
	}
}

func formatDifference(difference api.Difference) string {
	return fmt.Sprintf("%s: %s: expected %s, found %s", difference.View, difference.Row, cmp.Or(difference.Expected, "no row"), cmp.Or(difference.Actual, "no row"))
}

func formatRowCounts(counts api.RowCounts) string {
	return strings.Join([]string{
		formatCount(counts.Pages, "page"), formatCount(counts.Inlinks, "link"), formatCount(counts.InlinkCounts, "inlink count"),
		formatCount(counts.Clusters, "cluster"), formatCount(counts.Domains, "domain"),
	}, ", ")
}

// describeVerifyFailure returns nil if response reports success.
func describeVerifyFailure(response *api.VerifyResponse) error {
	if response.OK {
		return nil
	}
	differences := formatCount(len(response.Differences), "differing row")
	if response.DifferencesTruncated {
		differences = "more than " + differences
	}
	if len(response.ReplicaMismatches) > 0 {
		differences += ", " + formatCount(len(response.ReplicaMismatches), "shard") + " with differing replicas"
	}
	return fmt.Errorf("verification failed at snapshot %s: %s", response.Timestamp, differences)
}
