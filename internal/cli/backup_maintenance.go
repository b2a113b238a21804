package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// These commands work on the files of backups, and need no cluster.

func newBackupMergeCommand() *cobra.Command {
	var source backupSource
	var outputLocation string
	var isJSON bool
	parallelism := defaultBackupParallelism
	command := &cobra.Command{
		Use:   "merge --input-dir D --output-dir FULL",
		Short: "Write a chain of backups as one full backup, without a cluster",
		Long: `Write the increment in D and all its bases as one full backup of the same snapshot.
The next increment can take FULL as its --base, and needs none of the earlier backups.`,
		Args: requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			manifest, err := mergeChain(command.Context(), newConsole(command.ErrOrStderr()), source, outputLocation, parallelism)
			if err != nil {
				return fmt.Errorf("merge %s into %s: %w", source.location, outputLocation, err)
			}
			result := newBackupResult(manifest)
			return writeResult(command.OutOrStdout(), isJSON, result, func(rows table) { result.addRows(rows, "wrote") })
		},
	}
	addLocationFlag(command, &source.location, "input-dir", "the last backup of the chain")
	addLocationFlag(command, &outputLocation, "output-dir", "where to write the full backup; created if missing")
	source.addBaseFlag(command)
	addIntegerFlag(command, &parallelism, 1, "parallelism", "files to write concurrently")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func mergeChain(ctx context.Context, stderr *console, source backupSource, outputLocation string, parallelism int) (*backup.Manifest, error) {
	reader, err := source.openBackup(ctx)
	if err != nil {
		return nil, err
	}
	ctx, directory, unlock, err := lockOutputDirectory(ctx, outputLocation, "backup")
	if err != nil {
		return nil, err
	}
	defer unlock()
	writer, err := backup.NewWriter(ctx, directory)
	if err != nil {
		return nil, err
	}
	if err := writer.AttachSource(ctx, reader); err != nil {
		return nil, err
	}
	var completeCount atomic.Int64
	defer stderr.showProgress(func() string { return fmt.Sprintf("merged %d of %d files", completeCount.Load(), len(reader.Files)) })()
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelism)
	for _, file := range reader.Files {
		group.Go(func() error {
			defer completeCount.Add(1)
			return writer.WriteFile(groupContext, file.GetBaseName(), file.Range, reader.ReadChunks(groupContext, file))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return writer.Finish(ctx, *reader.Manifest)
}

type pruneResult struct {
	Backups  []*backup.PruneDecision `json:"backups"`
	IsDryRun bool                    `json:"dry_run"`
}

func newBackupPruneCommand() *cobra.Command {
	var rootLocation string
	var keptCount int
	var completeLocations []string
	var isJSON, acceptsUnrecorded bool
	var result pruneResult
	command := &cobra.Command{
		Use:   "prune --input-dir ROOT --keep N",
		Short: "Remove the old backups that no kept one needs",
		Long: `Of all backups under ROOT, keep the N newest of each index that can be restored, and
their bases, and remove the older ones. The command first reads the N backups to prove
that they are intact. It also keeps the bases of running increments, and of those outside ROOT.

A backup from before 'upgrade finalize' of v0.5.0, a copy by another program such as cp, and a
merged copy whose source was deleted or replaced by hand, can have increments of which they have
no record. They stay until --no-unrecorded-increments states that none that you need is outside ROOT.

If ROOT has only some partitions of each backup, name N backups with --complete-backup.
Pass the same backups on every machine, and first succeed with --dry-run on all of them.`,
		Args: requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if result.Backups, err = pruneBackups(command.Context(), newConsole(command.ErrOrStderr()), rootLocation, completeLocations, keptCount, acceptsUnrecorded, result.IsDryRun); err != nil {
				return fmt.Errorf("prune %s: %w", rootLocation, err)
			}
			if err := writeResult(command.OutOrStdout(), isJSON, result, result.addRows); err != nil || !backup.NeedsCompleteIDs(result.Backups, keptCount) {
				return err
			}
			return fmt.Errorf("prune %s: the directory has only some partitions of its backups; name %d that are complete on all machines with --complete-backup", rootLocation, keptCount)
		},
	}
	addLocationFlag(command, &rootLocation, "input-dir", "the directory or S3 prefix under which the backups are")
	addIntegerFlag(command, &keptCount, 1, "keep", "number of backups that stay restorable (required)")
	_ = command.MarkFlagRequired("keep") // It fails only for a flag that does not exist.
	command.Flags().StringArrayVar(&completeLocations, "complete-backup", nil, "the `"+locationValueName+"` of a backup under ROOT whose other partitions are intact elsewhere; repeatable")
	command.Flags().BoolVar(&acceptsUnrecorded, "no-unrecorded-increments", false, "also remove the backups that would get keep_unrecorded")
	command.Flags().BoolVar(&result.IsDryRun, "dry-run", false, "only list the backups, and what would become of each")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func (r *pruneResult) addRows(rows table) {
	rows.addRow("ACTION", "BACKUP", "KIND", "SNAPSHOT TIME", "SIZE")
	for _, decision := range r.Backups {
		kind := "full"
		if decision.BaseID != "" {
			kind = "increment"
		}
		if decision.ID == "" || decision.Problem != "" {
			rows.addRow(decision.Action, decision.Location, decision.Problem)
		} else {
			rows.addRow(decision.Action, decision.Location, kind, decision.Snapshot.Timestamp().Time().UTC().Format(time.RFC3339), strings.TrimSpace(humanize.IBytes(uint64(decision.ByteCount))+"  "+decision.Reason))
		}
	}
}

func pruneBackups(ctx context.Context, stderr *console, rootLocation string, completeLocations []string, keptCount int, acceptsUnrecorded, isDryRun bool) ([]*backup.PruneDecision, error) {
	defer stderr.showElapsed("pruning backups")()
	root, err := location.Open(ctx, rootLocation)
	if err != nil {
		return nil, err
	}
	var completeIDs []string
	for _, completeLocation := range completeLocations {
		reader, err := (&backupSource{location: completeLocation}).openBackup(ctx)
		if err != nil {
			return nil, fmt.Errorf("--complete-backup %s: %w", completeLocation, err)
		}
		completeIDs = append(completeIDs, reader.ID)
	}
	decisions, err := backup.PlanPruning(ctx, root, keptCount, acceptsUnrecorded, completeIDs...)
	if err == nil && len(decisions) == 0 {
		err = fmt.Errorf("there is no backup under %s", root)
	}
	if err == nil && !isDryRun {
		err = backup.ApplyPruning(ctx, decisions)
	}
	if err == nil && slices.ContainsFunc(decisions, func(decision *backup.PruneDecision) bool { return decision.Action == backup.ActionKeepUnrecorded }) {
		stderr.printLine("the backups with %s may be the bases of increments outside %s; if they are not, remove them with --no-unrecorded-increments", backup.ActionKeepUnrecorded, root)
	}
	return decisions, err
}
