package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newDrainCommand() *cobra.Command {
	return newStoreOperationCommand(&cobra.Command{
		Use:   "drain STORE",
		Short: "Move every replica off a store",
		Long: `Move every replica off the store named STORE, and return once it holds none. The
store can then be stopped permanently. The other stores must be able to hold all
replicas. A drained store never takes a replica again. STORE is a name or an ID.`,
		Example: "  cutwater drain store-4",
	}, "drained", drainStore)
}

// drainStore sends the ID, since a replacement may have the name by the time of a retry.
func drainStore(ctx context.Context, connection *connection, storeName string) error {
	var target string
	if err := connection.sendRequest(ctx, func(ctx context.Context) (err error) {
		target, err = connection.gateway.ResolveStoreName(ctx, storeName)
		return err
	}); err != nil {
		return err
	}
	return connection.sendRequest(ctx, func(ctx context.Context) error { return connection.gateway.Drain(ctx, target) })
}

func newDeclareLostCommand() *cobra.Command {
	return newStoreOperationCommand(&cobra.Command{
		Use:   "declare-lost STORE",
		Short: "Declare that the disk of a store is lost, and rebuild its replicas now",
		Long: `Declare that the disk of the store named STORE, which is down, will not come back.
Its replicas are rebuilt immediately, and restarted replicas stop waiting for
it before they vote. Data is safe as long as no other disk has been rolled back.`,
		Example: "  cutwater declare-lost store-2",
	}, "declared lost", func(ctx context.Context, connection *connection, storeName string) error {
		return connection.sendRequest(ctx, func(ctx context.Context) error { return connection.gateway.DeclareLost(ctx, storeName) })
	})
}

// newStoreOperationCommand makes command apply operation to the store that its
// argument names, and print state as the outcome.
func newStoreOperationCommand(command *cobra.Command, state string, operation func(context.Context, *connection, string) error) *cobra.Command {
	command.Args = requireOneArgument("STORE")
	command, options := newClientCommand(command, func(ctx context.Context, connection *connection, arguments []string) error {
		storeName := arguments[0]
		stopProgress := connection.stderr.showElapsed("waiting until " + escapeText(storeName) + " is " + state)
		err := operation(ctx, connection, storeName)
		stopProgress()
		if err != nil {
			return fmt.Errorf("%s: %w", command.Name(), err)
		}
		return connection.printResult(map[string]string{"store": storeName, "state": state}, func(rows table) { rows.addRow(storeName + " is " + state) })
	})
	options.addTimeoutFlag(command, 0)
	return command
}
