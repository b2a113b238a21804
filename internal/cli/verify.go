package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
)

func newVerifyCommand() *cobra.Command {
	var verifyOptions api.VerifyOptions
	var checkpointPath string
	command, options := newClientCommand(&cobra.Command{
		Use:   "verify",
		Short: "Recompute the views from the pages and compare",
		Long: `Recompute all views from the pages at one snapshot, and name the rows that
differ. Also check that every version at or below the watermark is indexed. The
exit code is 1 if anything differs. The stores do the work in parallel, also under
load. With --checkpoint, an interrupted command resumes when it is run again.

With --repair, correct every row that differs and then verify. That also works
under load, and is safe to interrupt or to run twice concurrently.

Up to 100 differences are named. A difference goes unnoticed with a probability of
about 2^-64. A change that never reached its page's row cannot be detected.
--replicas retries while a store that has a replica is down.

A checkpoint is usable within --gc-retention of the start. After the last request it
also stays usable for as long as its snapshot is old, from 1 to 15 minutes.`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		response, err := verifyViews(ctx, connection, verifyOptions, checkpointPath)
		if err != nil {
			return err
		}
		err = connection.printResult(response, func(rows table) { addVerifyRows(rows, response, verifyOptions) })
		return errors.Join(describeVerifyFailure(response), err)
	})
	command.Flags().BoolVar(&verifyOptions.CompareReplicas, "replicas", false, "also compare the replicas of every shard")
	command.Flags().BoolVar(&verifyOptions.Repair, "repair", false, "correct the rows that differ")
	command.Flags().StringVar(&checkpointPath, "checkpoint", "", "`file` that holds the progress until the verification ends")
	command.MarkFlagsMutuallyExclusive("repair", "checkpoint")
	options.addTimeoutFlag(command, 0)
	return command
}

// verifyViews keeps its progress in the file checkpointPath, unless that is empty.
func verifyViews(ctx context.Context, connection *connection, options api.VerifyOptions, checkpointPath string) (response *api.VerifyResponse, err error) {
	if options.Repair {
		defer connection.stderr.showElapsed("repairing")()
		response, err = callGateway(ctx, connection, func(ctx context.Context) (*api.VerifyResponse, error) { return connection.gateway.Verify(ctx, options) })
	} else {
		response, err = runVerifySteps(ctx, connection, options.CompareReplicas, checkpointPath)
	}
	if err != nil {
		return nil, fmt.Errorf("verification did not finish: %w", err)
	}
	return response, nil
}

func runVerifySteps(ctx context.Context, connection *connection, compareReplicas bool, checkpointPath string) (_ *api.VerifyResponse, err error) {
	var checkpoint []byte
	if checkpointPath != "" {
		if checkpoint, err = os.ReadFile(checkpointPath); errors.Is(err, fs.ErrNotExist) {
			err = checkFileWritable(checkpointPath)
		}
		if err != nil {
			return nil, err
		}
	}
	ctx, cancel := connection.limitTotalTime(ctx)
	defer cancel()
	var lastStep atomic.Pointer[api.VerifyStepResponse]
	defer connection.stderr.showProgress(func() string { return formatVerifyProgress(lastStep.Load()) })()
	for isFromFile := len(checkpoint) > 0; ; isFromFile = false {
		step, err := callGateway(ctx, connection, func(ctx context.Context) (*api.VerifyStepResponse, error) {
			return connection.gateway.RunVerifyStep(ctx, string(checkpoint), compareReplicas)
		})
		switch {
		case isFromFile && hasErrorCode(err, api.CodeSnapshotTooOld):
			connection.stderr.printLine("the snapshot of the checkpoint is no longer readable; starting over")
			checkpoint = nil
			continue
		case err != nil:
			return nil, err
		case step.Result != nil && checkpointPath != "":
			return step.Result, removeIfPresent(checkpointPath)
		case step.Result != nil:
			return step.Result, nil
		case step.Checkpoint == "":
			return nil, errors.New("the response has neither a result nor a checkpoint")
		case checkpointPath != "":
			if err := fileio.ReplaceFile(checkpointPath, []byte(step.Checkpoint)); err != nil {
				return nil, err
			}
		}
		checkpoint = []byte(step.Checkpoint)
		lastStep.Store(step)
	}
}

func formatVerifyProgress(step *api.VerifyStepResponse) string {
	switch {
	case step == nil:
		return "verifying"
	case step.Pass > 1:
		return fmt.Sprintf("locating the rows that differ: %.0f%% of pass %d", 100*step.Fraction, step.Pass)
	default:
		return fmt.Sprintf("verified %.0f%%: %s", 100*step.Fraction, formatRowCounts(step.RowCounts))
	}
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
	rows.addRow(fmt.Sprintf("ok: the views equal their recomputation at snapshot %s", response.Token))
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
	return fmt.Errorf("verification failed at snapshot %s: %s", response.Token, differences)
}
