package cli

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

func newFeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "feed",
		Short: "Keep named positions in the change feed",
		Long: `A named feed is a durable checkpoint. The changes after it stay readable while its
consumer is down, until it exceeds --max-lag or a disk runs low.`,
		Example: `  cutwater feed create search
  cutwater watch --json --feed search
  cutwater feed ack search CHECKPOINT`,
		Args: cobra.NoArgs,
		RunE: reportMissingCommand,
	}
	var maxLag time.Duration
	create := newRequestCommand(&cobra.Command{
		Use: "create NAME", Short: "Create a feed at a new checkpoint; an existing one keeps its own", Args: requireOneArgument("NAME"),
	}, func(ctx context.Context, gateway *api.Client, arguments []string) (*admin.Feed, error) {
		return gateway.CreateFeed(ctx, arguments[0], maxLag)
	}, addOneFeed)
	addDurationFlag(create, &maxLag, "max-lag", "age of the checkpoint at which the feed expires (default 24h for a new feed)")
	command.AddCommand(create,
		newRequestCommand(&cobra.Command{
			Use: "list", Short: "List the feeds, with their lag and retained bytes", Args: requireNoArguments,
		}, func(ctx context.Context, gateway *api.Client, _ []string) (*api.FeedsResponse, error) {
			return gateway.ListFeeds(ctx)
		}, addAllFeeds),
		newRequestCommand(&cobra.Command{
			Use: "ack NAME CHECKPOINT", Short: "Advance a feed to a checkpoint that its consumer has stored", Args: cobra.ExactArgs(2),
		}, acknowledgeFeed, addOneFeed),
		newRequestCommand(&cobra.Command{
			Use: "delete NAME", Short: "Delete a feed, if it exists, and list the others", Args: requireOneArgument("NAME"),
		}, func(ctx context.Context, gateway *api.Client, arguments []string) (*api.FeedsResponse, error) {
			return gateway.DeleteFeed(ctx, arguments[0])
		}, addAllFeeds))
	return command
}

func acknowledgeFeed(ctx context.Context, gateway *api.Client, arguments []string) (*admin.Feed, error) {
	checkpoint, err := parseFeedToken(arguments[1])
	if err != nil {
		return nil, newUsageError("CHECKPOINT: %w", err)
	}
	return gateway.AcknowledgeFeed(ctx, arguments[0], checkpoint)
}

func addOneFeed(rows table, feed *admin.Feed) { addFeedRows(rows, *feed) }

func addAllFeeds(rows table, response *api.FeedsResponse) { addFeedRows(rows, response.Feeds...) }

func addFeedRows(rows table, feeds ...admin.Feed) {
	formatMilliseconds := func(milliseconds int64) string {
		return (time.Duration(milliseconds) * time.Millisecond).Round(time.Second).String()
	}
	rows.addRow("FEED", "STATE", "LAG", "MAX LAG", "RETAINED", "CHECKPOINT")
	for _, feed := range feeds {
		state := "active"
		if feed.ExpiryCause != "" {
			state = "expired:" + feed.ExpiryCause
		}
		rows.addRow(feed.Name, state, formatMilliseconds(feed.LagMilliseconds), formatMilliseconds(feed.MaxLagMilliseconds),
			humanize.IBytes(uint64(feed.RetainedBytes)), feed.Checkpoint.String())
	}
}
