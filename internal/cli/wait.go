package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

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
	defer connection.stderr.showElapsed("waiting for the index")()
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
	}
	return nil, fmt.Errorf("the index is not up to date: %w", err)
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
