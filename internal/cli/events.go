package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

func newEventsCommand() *cobra.Command {
	var filter admin.EventFilter
	command := newRequestCommand(&cobra.Command{
		Use:   "events",
		Short: "List recent elections, node states, moves, admin requests and periods of lag",
		Long: `List the events of the last 30 days, oldest first.

  lag                 a shard was over 2 s behind, apart from quarantined pages;
                      duration_ms, max_lag_ms, and the slowest shard and store
  node_state          a node restarted, has a new state in 'cutwater status', or is
                      slow, stalled, disk_low or disk_full; store or coordinator, state
  election            a node became a leader; store or coordinator
  move, split, merge  a shard changed; shard
  COMMAND             an admin request, such as block, or a feed's creation or deletion;
                      token_name, duration_ms, error. Only an admin token lists these.

With --json, each event also has time, kind and message, and "unfinished" if its end
is not recorded. lag_samples has the greatest lag of each minute of the last day.

The coordinators keep about 30,000 events. Their leader samples once a second, and
so misses briefer states. Backups have no events, and a recovery loses them.`,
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
