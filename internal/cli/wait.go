package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

func newWaitCommand() *cobra.Command {
	command, options := newClientCommand(&cobra.Command{
		Use:   "wait",
		Short: "Wait until queries show everything committed so far",
		Long: `Return once default queries show every change that was committed before the call.
Fail, naming them, if quarantined pages prevent that.`,
		Example: "  cutwater ingest crawl.jsonl && cutwater wait --timeout 5m",
		Args:    requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		response, err := waitForIndex(ctx, connection)
		if err != nil {
			return err
		}
		return connection.printResult(response, func(rows table) { rows.addRow("up to date at snapshot " + response.Timestamp.String()) })
	})
	options.addTimeoutFlag(command, 0)
	return command
}

func waitForIndex(ctx context.Context, connection *connection) (*api.WaitResponse, error) {
	defer connection.stderr.showElapsed("waiting for the index")()
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.WaitResponse, error) {
		return connection.gateway.Wait(ctx, 0)
	})
	if err == nil {
		return response, nil
	}
	if failure, ok := errors.AsType[*api.Error](err); ok && len(failure.BlockedRows) > 0 {
		err = errors.New("these pages hold the watermark back")
		for _, row := range failure.BlockedRows {
			err = fmt.Errorf("%w\n  %s: %s", err, escapeText(row.URL), escapeText(row.Cause))
		}
	}
	return nil, fmt.Errorf("the index is not up to date: %w", err)
}
