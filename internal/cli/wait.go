package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// diskStatusTimeout bounds the request for the full disks after a wait has timed out.
const diskStatusTimeout = 2 * time.Second

func newWaitCommand() *cobra.Command {
	var skipsRankingViews bool
	command, options := newClientCommand(&cobra.Command{
		Use:   "wait",
		Short: "Wait until queries show everything committed so far",
		Long: `Return once default queries show every change that was committed before the call.
That includes the ranking views, and their fill after an upgrade. Fail, naming them,
if quarantined pages prevent that.`,
		Example: "  cutwater ingest crawl.jsonl && cutwater wait --timeout 5m",
		Args:    requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		response, err := waitForViews(ctx, connection, skipsRankingViews)
		if err != nil {
			return err
		}
		return connection.printResult(response, func(rows table) { rows.addRow("up to date at snapshot " + response.Token.String()) })
	})
	options.addTimeoutFlag(command, 0)
	command.Flags().BoolVar(&skipsRankingViews, "skip-ranking-views", false, "wait only for the other views")
	return command
}

func waitForIndex(ctx context.Context, connection *connection) (*api.WaitResponse, error) {
	return waitForViews(ctx, connection, false)
}

func waitForViews(ctx context.Context, connection *connection, skipsRankingViews bool) (*api.WaitResponse, error) {
	defer connection.showClusterJob(ctx, linkindex.RankingFillJobName, "waiting for the index")()
	startTime := time.Now()
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.WaitResponse, error) {
		if skipsRankingViews {
			return connection.gateway.WaitForFirstStage(ctx, client.Token{})
		}
		return connection.gateway.Wait(ctx, client.Token{})
	})
	if err == nil {
		return response, nil
	}
	if failure, ok := errors.AsType[*api.Error](err); ok && len(failure.BlockedRows) > 0 {
		err = errors.New("these pages hold the watermark back" + describeBlockedRows(failure.BlockedRows))
	} else if connection.timeout > 0 && time.Since(startTime) >= connection.timeout {
		err = fmt.Errorf("%w%s", err, describeFullDisks(ctx, connection))
	}
	return nil, fmt.Errorf("the index is not up to date: %w", err)
}

// describeFullDisks has a line for each store with a full disk, or is empty if the status is unavailable.
// The gateway names such a disk only if it has refused a run, and not if it has delayed one.
func describeFullDisks(ctx context.Context, connection *connection) (text string) {
	ctx, cancel := context.WithTimeout(ctx, diskStatusTimeout)
	defer cancel()
	status, err := connection.gateway.GetStatus(ctx)
	if err != nil || status.Cluster == nil {
		return ""
	}
	for _, store := range status.Cluster.Stores {
		if store.Disk != nil && store.Disk.Level == "full" {
			text += "\n  a full disk can stall indexing; add space: " + escapeText(describeDisk(store.Name, store.Disk))
		}
	}
	return text
}

// describeBlockedRows has a line for each quarantined page. Of the others, which need no
// action of their own, it names the first of each cause.
func describeBlockedRows(rows []api.BlockedRow) (text string) {
	omittedCount, isCauseListed := 0, map[string]bool{}
	for _, row := range rows {
		if !row.Quarantined {
			cause := maskNumbers(row.Cause)
			if isCauseListed[cause] {
				omittedCount++
				continue
			}
			isCauseListed[cause] = true
		}
		text += fmt.Sprintf("\n  %s: %s", escapeText(row.URL), escapeText(row.Cause))
	}
	if omittedCount > 0 {
		text += fmt.Sprintf("\n  and %d more with the same causes", omittedCount)
	}
	return text
}
