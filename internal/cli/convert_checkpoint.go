package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

func newConvertCheckpointCommand() *cobra.Command {
	var indexID client.Timestamp
	command, _ := newClientCommand(&cobra.Command{
		Use:   "convert-checkpoint NUMBER --index-id ID",
		Short: "Print the token of a checkpoint from an earlier release",
		Long: `Print the token for the checkpoint of a feed or an ingest, or the snapshot of an
export, that a release without tokens returned. ID is the index_id that came with it.

The command fails in another index, and for a checkpoint that a rollback has lost. It
cannot always detect that for a number that you computed, or that is older than the
last release without tokens.`,
		Args: requireOneArgument("NUMBER"),
	}, func(ctx context.Context, connection *connection, arguments []string) error {
		checkpoint, err := client.ParseTimestamp(arguments[0])
		if err != nil {
			return newUsageError("NUMBER: %v", err)
		}
		converted, err := callGateway(ctx, connection, func(ctx context.Context) (*api.ConvertedCheckpoint, error) {
			return connection.gateway.ConvertCheckpoint(ctx, checkpoint, indexID)
		})
		if err != nil {
			return err
		}
		return connection.printResult(converted, func(rows table) { rows.addRow(converted.Checkpoint.String()) })
	})
	addIndexIDFlag(command, &indexID)
	_ = command.MarkFlagRequired("index-id") // Fails only for a flag that does not exist.
	return command
}
