package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func newObserversCommand() *cobra.Command {
	command, options := newClientCommand(&cobra.Command{
		Use:   "observers",
		Short: "List the registered observers with their lag and backlog",
		Args:  requireNoArguments,
	}, printObservers)
	options.addTimeoutFlag(command, defaultQueryTimeout)
	return command
}

func printObservers(ctx context.Context, connection *connection, _ []string) error {
	response, err := callGateway(ctx, connection, connection.gateway.ListObservers)
	if err != nil {
		return err
	}
	return connection.printResult(response, func(rows table) {
		rows.addRow("OBSERVER", "TABLE", "COLUMN", "BACKLOG", "BLOCKED", "QUARANTINED", "LAG")
		for _, status := range response.Observers {
			rows.addRow(status.Name, status.Table, status.Column, status.Backlog, status.BlockedCount, status.QuarantinedCount, describeLag(status))
		}
	})
}

func describeWorkers(status *api.StatusResponse, workerCount int) string {
	switch {
	case workerCount > 0:
		return formatCount(workerCount, "worker")
	case status.Cluster.IsLeaderNew:
		return "no worker has reported to the new leader of the coordinators yet"
	default:
		return "no worker is running"
	}
}

func describeIndexWorkers(status *api.StatusResponse) string {
	workers := slices.DeleteFunc(slices.Clone(status.Cluster.Workers), func(worker admin.WorkerStatus) bool {
		return worker.Observer != linkindex.ObserverName
	})
	return describeWorkers(status, len(workers))
}

// addObserverRows adds the workers of the link index, and every other observer, to the summary of status.
func addObserverRows(rows table, status *api.StatusResponse) {
	rows.addRow("workers", describeIndexWorkers(status))
	if status.ObserversError != "" {
		rows.addRow("observers", "unknown: "+status.ObserversError)
	}
	for _, other := range status.Observers {
		progress := "lag " + describeLag(other)
		if other.Error == "" {
			progress += fmt.Sprintf(", backlog %s, %d quarantined", formatCount(other.Backlog, "row"), other.QuarantinedCount)
		}
		rows.addRow("observer", fmt.Sprintf("%s: %s, %s", other.Name, progress, describeWorkers(status, *other.WorkerCount)))
		if other.BlockedCause != "" {
			rows.addRow("observer", fmt.Sprintf("%s: %s blocked, one by: %s", other.Name, formatCount(other.BlockedCount, "row"), other.BlockedCause))
		}
	}
}

func describeLag(status api.ObserverStatus) string {
	switch {
	case status.Error != "":
		return "unknown: " + status.Error
	case status.IsBackfilling:
		return "backfilling"
	default:
		return formatDuration(max(time.Since(status.Processed.Time()), 0))
	}
}

func newRemoveObserverCommand() *cobra.Command {
	command, options := newClientCommand(&cobra.Command{
		Use:   "remove-observer NAME",
		Short: "Unregister an observer that a program has added",
		Long: `Unregister the observer NAME and drop its pending notifications. What it has
written stays, and is no longer updated. Stop its workers first. An observer without
a worker keeps a record on disk for each changed row.

After a failure, repeat the command. The link index's own observer cannot be removed.`,
		Example: "  cutwater remove-observer rd_pages",
		Args:    requireOneArgument("NAME"),
	}, func(ctx context.Context, connection *connection, arguments []string) error {
		name := arguments[0]
		err := connection.sendRequest(ctx, func(ctx context.Context) error { return connection.gateway.RemoveObserver(ctx, name) })
		if err != nil {
			return fmt.Errorf("remove-observer: %w", err)
		}
		return connection.printResult(map[string]string{"observer": name, "state": "removed"}, func(rows table) { rows.addRow(name + " is removed") })
	})
	options.addTimeoutFlag(command, 0)
	return command
}
