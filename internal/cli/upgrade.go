package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Show or finalize the cluster version of a rolling upgrade",
		Long: `All nodes behave as the cluster version, whatever their release. Restart them with the
new binary, one at a time, and then finalize. Until then, the old binary can return.`,
		Example: "  cutwater upgrade status\n  cutwater upgrade finalize",
		Args:    cobra.NoArgs,
		RunE:    reportMissingCommand,
	}
	command.AddCommand(
		newRequestCommand(&cobra.Command{
			Use: "status", Short: "Show the cluster version, and the release of each node", Args: requireNoArguments,
		}, func(ctx context.Context, gateway *api.Client, _ []string) (*admin.UpgradeStatus, error) {
			return gateway.GetUpgradeStatus(ctx)
		}, addUpgradeRows),
		newRequestCommand(&cobra.Command{
			Use: "finalize", Short: "Raise the cluster version to that of the binaries, which rules out a rollback", Args: requireNoArguments,
		}, func(ctx context.Context, gateway *api.Client, _ []string) (*admin.UpgradeStatus, error) {
			return gateway.FinalizeUpgrade(ctx)
		}, addUpgradeRows))
	return command
}

func addUpgradeRows(rows table, status *admin.UpgradeStatus) {
	newestVersion, nodeCounts := status.ClusterVersion, map[uint32]int{}
	for _, node := range status.Nodes {
		if node.IsRunning {
			newestVersion = max(newestVersion, node.MaxClusterVersion)
			nodeCounts[node.MaxClusterVersion]++
		}
	}
	rows.addRow("cluster version", status.ClusterVersion)
	if newestVersion > status.ClusterVersion {
		rows.addRow("not finalized", fmt.Sprintf("version %d, which %d of %d nodes run", newestVersion, nodeCounts[newestVersion], len(status.Nodes)))
	}
	if status.PendingShardCount > 0 {
		rows.addRow("not activated", formatCount(status.PendingShardCount, "shard"))
	}
	rows.addRow()
	rows.addRow("ROLE", "NODE", "STATE", "RELEASE", "MAX VERSION")
	for _, node := range status.Nodes {
		state, version := "down", "-"
		if node.IsRunning {
			state = "running"
		}
		if node.MaxClusterVersion != 0 {
			version = fmt.Sprint(node.MaxClusterVersion)
		}
		rows.addRow(node.Role, node.Name, state, cmp.Or(node.Release, "-"), version)
	}
}
