package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

const recoveryReplacement = "stop the cluster, and run 'cutwater recover'"

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Create a new cluster from the surviving stores; may lose data",
		Long: `Create a new cluster from the data directories of stopped stores. Inspect each,
make one plan from all reports, and apply it for each store and coordinator. No step
changes an old directory or uses the network, so any may be repeated or abandoned.

Commits that no inspected store has are lost, and their transactions may be left
half applied. The new cluster rejects all earlier snapshots, cursors and checkpoints.`,
		RunE: reportMissingCommand,
	}
	command.AddCommand(newRecoverInspectCommand(), newRecoverPlanCommand(), newRecoverApplyCommand())
	return command
}

func newRecoverInspectCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:     "inspect --data-dir D",
		Short:   "Print the report of a stopped store as JSON",
		Long:    "Print the report of a stopped store as JSON. It verifies all files, and names the damaged ones.",
		Example: "  cutwater recover inspect --data-dir /var/lib/cutwater/data > store-1.json",
		Args:    requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := recovery.Inspect(command.Context(), vfs.Default, dataDirectory)
			if err != nil {
				return err
			}
			for _, warning := range report.Warnings {
				fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(warning))
			}
			return writeRecoveryFile(command.OutOrStdout(), report)
		},
	}
	addDirectoryFlag(command, &dataDirectory, "data-dir", "the data of the store")
	return command
}

func newRecoverPlanCommand() *cobra.Command {
	var coordinators []string
	var acceptsDataLoss bool
	command := &cobra.Command{
		Use:   "plan REPORT... --coordinators ADDRESSES",
		Short: "Print the plan of a new cluster as JSON",
		Long: `Choose the newest replica of every row from the reports, and print the plan of a
new cluster as JSON. Each run plans another cluster. Pass the report of every store
that still has its data, including drained ones and those declared lost.

It lists the shards on stderr. Without --accept-data-loss it prints no plan, and
exits with 1.`,
		Example: "  cutwater recover plan reports/*.json --coordinators $CUTWATER_COORDINATORS " +
			"--accept-data-loss > plan.json",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if coordinators, err = resolveCoordinators(coordinators, false); err != nil {
				return err
			}
			reports := make([]*pb.StoreReport, len(paths))
			for index, path := range paths {
				reports[index] = &pb.StoreReport{}
				if err := readRecoveryFile(path, "inspect", reports[index]); err != nil {
					return err
				}
			}
			plan, err := recovery.NewPlan(reports, coordinators, nonce.New())
			if err != nil {
				return err
			}
			if err := printRecoveryPlan(command.ErrOrStderr(), plan); err != nil {
				return err
			} else if !acceptsDataLoss {
				return errors.New("--accept-data-loss prints this plan, which drops the commits that no reported store has")
			}
			return writeRecoveryFile(command.OutOrStdout(), plan)
		},
	}
	addCoordinatorsFlag(command, &coordinators)
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "print the plan")
	return command
}

func newRecoverApplyCommand() *cobra.Command {
	var planPath, dataDirectory, coordinator, outputDirectory string
	command := &cobra.Command{
		Use:   "apply --plan FILE --output-dir D (--data-dir OLD | --coordinator ADDRESS)",
		Short: "Write one node's new data directory",
		Long: `Write the data directory of one store or coordinator of a plan. On the file system
of OLD, a store's files are hard links, and take no space. Otherwise they are copied.
Run again, the command finishes D, or leaves a finished D as it is.`,
		Example: "  cutwater recover apply --plan plan.json --data-dir /var/lib/cutwater/data " +
			"--output-dir /var/lib/cutwater/new\n" +
			"  cutwater recover apply --plan plan.json --coordinator 10.0.0.1:7401 --output-dir /var/lib/cutwater/new",
		Args: requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			plan := &pb.RecoveryPlan{}
			if err := readRecoveryFile(planPath, "plan", plan); err != nil {
				return err
			}
			if coordinator != "" {
				return recovery.ApplyToCoordinator(vfs.Default, plan, coordinator, outputDirectory)
			}
			return recovery.ApplyToStore(command.Context(), vfs.Default, plan, dataDirectory, outputDirectory)
		},
	}
	command.Flags().StringVar(&planPath, "plan", "", "`file` from recover plan")
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "`directory` of an inspected store")
	addAddressFlag(command, &coordinator, "coordinator", "one of the plan's coordinators")
	addDirectoryFlag(command, &outputDirectory, "output-dir", "the new data of the node")
	_ = command.MarkFlagRequired("plan") // The flag exists.
	command.MarkFlagsOneRequired("data-dir", "coordinator")
	command.MarkFlagsMutuallyExclusive("data-dir", "coordinator")
	return command
}

func readRecoveryFile(path, commandName string, file recovery.File) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := recovery.Decode(content, file); err != nil {
		return fmt.Errorf("%s is not the output of 'cutwater recover %s': %w", path, commandName, err)
	}
	return nil
}

func writeRecoveryFile(output io.Writer, file recovery.File) error {
	encoded, err := recovery.Encode(file)
	if err == nil {
		_, err = output.Write(encoded)
	}
	return err
}

// printRecoveryPlan ends with the totals, since a large cluster has thousands of shards.
func printRecoveryPlan(output io.Writer, plan *pb.RecoveryPlan) error {
	rows, names := newTable(output), map[uint64]string{}
	for _, planned := range plan.Stores {
		names[planned.Store.NodeId] = planned.Store.Name
	}
	var incompleteCount, emptyCount int
	rows.addRow("SHARD", "START", "END", "SOURCE", "LAST COMMIT", "FORMER REPLICAS")
	for _, planned := range plan.Shards {
		shard, lastCommit, verdict := planned.Shard, "-", "quorum"
		source := names[shard.Membership.Members[0].NodeId]
		if planned.LastTimestamp != 0 {
			lastCommit = pb.GetTimestampTime(planned.LastTimestamp).UTC().Format(time.RFC3339)
		}
		if planned.SourceShardId == 0 {
			source, verdict, emptyCount = "-", "NONE: all rows are lost", emptyCount+1
		} else if !planned.HasQuorum {
			verdict, incompleteCount = "NO QUORUM: commits may be lost", incompleteCount+1
		}
		rows.addRow(shard.Id, truncateText(pb.FormatRowKey(shard.Start), maxShardKeyLength),
			truncateText(pb.FormatRowKey(shard.End), maxShardKeyLength), source, lastCommit, verdict)
	}
	rows.addRow()
	for _, planned := range plan.Stores {
		for _, warning := range planned.Warnings {
			rows.addRow(fmt.Sprintf("Store %s: %s", planned.Store.Name, warning))
		}
	}
	if len(plan.AbsentStores) > 0 {
		rows.addRow("Stores without a report: " + strings.Join(plan.AbsentStores, ", "))
	}
	rows.addRow(fmt.Sprintf("Cluster %x would replace %x. Shards: %d. Without a quorum: %d. Without any replica: %d.",
		plan.ClusterId, plan.FormerClusterId, len(plan.Shards), incompleteCount, emptyCount))
	return rows.flush()
}
