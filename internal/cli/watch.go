package cli

import (
	"bufio"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

const watchBufferBytes = 256 << 10

func newWatchCommand() *cobra.Command {
	options := api.ChangeOptions{Interval: api.DefaultChangeInterval}
	var until string
	command, _ := newClientCommand(&cobra.Command{
		Use:   "watch",
		Short: "Stream the committed changes to the views",
		Long: `Print the changes to the views in batches, each of which ends with a checkpoint.
An export, plus the batches since its snapshot, equals the views at the last
checkpoint. A lost connection is resumed without losing or repeating a line.

The text form has one event per line, and omits empty batches and some fields;
programs should use --json. On failure, the last checkpoint is named on stderr. The
events after it are an incomplete batch, which the next run covers again.

--domain and --url-prefix select by the target of a link, and read only the shards of
that range. The view clusters takes no filter, and the views of domains only --domain.
--partition divides by a hash, so each share makes the stores read all changes. A
target's features can be in another share than its links.`,
		Example: `  cutwater watch --domain example.org
  cutwater watch --json --since "$(cutwater export --output-dir views --json | jq -r .snapshot)"`,
		Args: requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		err := watchChanges(ctx, connection, options)
		if hasErrorCode(err, api.CodeInvalidRequest) {
			return usageError{err}
		}
		return err
	})
	flags := command.Flags()
	flags.Var(parsedValue[client.Token]{&options.Since, "token", parseFeedToken}, "since", "start after this checkpoint or export snapshot (default: now)")
	flags.Var(parsedValue[string]{&until, "token", func(text string) (_ string, err error) {
		if options.IsUntilNow, options.Until = text == api.UntilNow, (client.Token{}); !options.IsUntilNow {
			options.Until, err = parseFeedToken(text)
		}
		return text, err
	}}, "until", `print one batch that ends at this token or at "now", and exit`)
	addTimeFlag(command, &options.SinceTime, "since-time", "start at this RFC 3339 time")
	addTimeFlag(command, &options.UntilTime, "until-time", "print one batch that ends at this past RFC 3339 time, and exit")
	flags.Var(parsedValue[string]{&options.FeedName, "name", func(text string) (string, error) {
		if text == "" {
			return "", errors.New("expected the name of a feed")
		}
		return text, nil
	}}, "feed", "start after the checkpoint of this named feed, which only 'feed ack' advances")
	command.MarkFlagsMutuallyExclusive("since", "since-time", "feed")
	command.MarkFlagsMutuallyExclusive("until", "until-time")
	addIndexIDFlag(command, &options.IndexID)
	flags.StringSliceVar(&options.Views, "views", nil, "any of "+strings.Join(api.ListFeedViews(), ", ")+" (default: the first four)")
	addFilterFlags(command, &options.Domain, &options.URLPrefix)
	addPartitionFlag(command, &options.Partition, client.MaxPartitionCount, "only share I, from 1, of N; a row always belongs to the same share")
	flags.BoolVar(&options.HasTotals, "totals", false, "add the new totals to the deltas of counts and domains; costs the stores one read each")
	addDurationFlag(command, &options.Interval, "interval", "time between batches")
	return command
}

// parseFeedToken refuses 0, which api.ChangeOptions would take for an absent token.
func parseFeedToken(text string) (client.Token, error) {
	token, err := client.ParseToken(text)
	if err == nil && token.IsZero() {
		err = errors.New("expected a checkpoint or the snapshot of an export")
	}
	return token, err
}

func watchChanges(ctx context.Context, connection *connection, options api.ChangeOptions) (err error) {
	output := bufio.NewWriterSize(connection.stdout, watchBufferBytes)
	appendLine := new(eventFormatter).appendText
	if connection.isJSON {
		appendLine = func(buffer, line []byte) ([]byte, error) {
			return append(appendEscapedJSON(buffer, line[:len(line)-1]), '\n'), nil
		}
	}
	watcher := connection.gateway.NewWatcher(options)
	for isDone := false; !isDone && err == nil; {
		// An attempt that delivers a line counts as a success, so --retry-timeout bounds each outage.
		isDone, err = callGateway(ctx, connection, func(ctx context.Context) (bool, error) {
			hasProgressed := false
			err := watcher.ReadLines(ctx, func(line []byte, isCheckpoint bool) error {
				hasProgressed = true
				text, err := appendLine(output.AvailableBuffer(), line)
				if err == nil {
					_, err = output.Write(text)
				}
				if err == nil && isCheckpoint {
					err = output.Flush()
				}
				return err
			})
			if hasProgressed && api.IsRetryable(err) {
				return false, nil
			}
			return true, err
		})
	}
	// This completes the last line.
	err = errors.Join(err, output.Flush())
	if checkpoint := watcher.GetCheckpoint(); err != nil && checkpoint != options.Since && !hasErrorCode(err, api.CodeSnapshotTooOld) {
		connection.stderr.printLine("to continue after the last checkpoint: --since %s", checkpoint)
	}
	return err
}
