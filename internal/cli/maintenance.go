package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

func newMaintenanceCommand() *cobra.Command {
	var failureDomain string
	var duration time.Duration
	command := &cobra.Command{
		Use:   "maintenance [--failure-domain Z --duration T]",
		Short: "Move the leaders off a failure domain, and suspend its rebuilds",
		Long: `Start or extend a maintenance window, and return once the failure domain leads nothing.
Its nodes can then be stopped. --duration 0 ends the window. Without flags, list the windows.`,
		Example: "  cutwater maintenance --failure-domain zone-b --duration 2h\n  cutwater maintenance --failure-domain zone-b --duration 0",
		Args:    requireNoArguments,
	}
	command.Flags().StringVar(&failureDomain, "failure-domain", "", "`name` of a failure domain, or of a store that has none")
	addDurationFlag(command, &duration, "duration", "time from now at which the window ends; at most 168h")
	command.MarkFlagsRequiredTogether("failure-domain", "duration")
	return newRequestCommand(command, func(ctx context.Context, gateway *api.Client, _ []string) (*api.MaintenanceResponse, error) {
		if !command.Flags().Changed("failure-domain") {
			return gateway.ListMaintenanceWindows(ctx)
		}
		return gateway.SetMaintenance(ctx, failureDomain, duration)
	}, func(rows table, response *api.MaintenanceResponse) { addMaintenanceRows(rows, response.Windows) })
}

func addMaintenanceRows(rows table, windows []admin.MaintenanceWindow) {
	rows.addRow("MAINTENANCE", "UNTIL", "STORES", "LEADERS")
	for _, window := range windows {
		rows.addRow(window.FailureDomain, window.EndTime.Format(time.RFC3339), window.StoreCount, window.LeaderCount)
	}
}
