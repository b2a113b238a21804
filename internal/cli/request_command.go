package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
)

// newRequestCommand makes command send one request that is safe to repeat, and print its response.
func newRequestCommand[Response any](
	command *cobra.Command, sendRequest func(context.Context, *api.Client, []string) (Response, error), addRows func(table, Response),
) *cobra.Command {
	command, options := newClientCommand(command, func(ctx context.Context, connection *connection, arguments []string) error {
		response, err := callGateway(ctx, connection, func(ctx context.Context) (Response, error) {
			return sendRequest(ctx, connection.gateway, arguments)
		})
		if err != nil {
			return convertInvalidRequest(err)
		}
		return connection.printResult(response, func(rows table) { addRows(rows, response) })
	})
	options.addTimeoutFlag(command, defaultQueryTimeout)
	return command
}
