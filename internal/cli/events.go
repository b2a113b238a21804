package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

func newEventsCommand() *cobra.Command {
	var filter admin.EventFilter
	command := newRequestCommand(&cobra.Command{
		Use:     "events",
		Short:   "List the elections, node states, moves, admin requests and spans of lag of 30 days",
		Example: "  cutwater events --since-time 2027-01-08T22:00:00Z\n  cutwater events --kind lag --limit 10",
		Args:    requireNoArguments,
	}, func(ctx context.Context, gateway *api.Client, _ []string) (*admin.EventLog, error) {
		return gateway.ListEvents(ctx, filter)
	}, addEventLogRows)
	addTimeFlag(command, &filter.SinceTime, "since-time", "omit the events that ended before this RFC 3339 time")
	command.Flags().StringVar(&filter.Kind, "kind", "", "list one `kind`: election, node_state, move, split, merge, lag, or a command such as block")
	addIntegerFlag(command, &filter.Limit, 1, "limit", "list only this many of the newest events")
	return command
}

func addEventLogRows(rows table, log *admin.EventLog) {
	rows.addRow("TIME", "KIND", "DURATION", "EVENT")
	for _, event := range log.Events {
		duration, message := "-", event.Message
		if event.DurationMilliseconds > 0 {
			duration = formatDuration(time.Duration(event.DurationMilliseconds) * time.Millisecond)
		}
		if event.TokenName != "" {
			message += " with token " + event.TokenName
		}
		if event.IsUnfinished {
			message += " (unfinished)"
		} else if event.Error != "" {
			message += " failed: " + event.Error
		}
		rows.addRow(event.Time.Format(time.RFC3339), event.Kind, duration, message)
	}
}
