package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

func newScanCommand() *cobra.Command {
	rows := api.ScanRange{Kind: api.ScanCells}
	command := newListCommand(&cobra.Command{
		Use:   "scan TABLE",
		Short: "List the raw cells, counters, locks or notifications of a table",
		Long: `List what TABLE stores, one entry per line, with tabs between the fields:

  cells          row, column, commit timestamp, value
  counters       row, column, sums
  locks          row, column, start timestamp, operation, primary row
  notifications  row, column, timestamp, observer, state, cause

Bytes are printed, and given to the flags, with the escapes of a Go string. Cells
and counters are read at one snapshot; locks and notifications, as they are now.`,
		Example: `  cutwater scan pg --prefix com.example/ --limit 10
  cutwater scan dm --kind counters
  cutwater scan pg --kind notifications`,
	}, listQuery[api.ScanEntry]{
		itemsField: "entries",
		fetchPage: func(ctx context.Context, gateway *api.Client, table string, options api.ListOptions) (listPage[api.ScanEntry], error) {
			rows.Table = table
			return fetchScanPage(ctx, gateway, rows, options)
		},
		formatItem: func(entry api.ScanEntry) string { return formatScanEntry(rows.Kind, entry) },
	})
	addChoiceFlag(command, &rows.Kind, "kind", "what to list", api.ListScanKinds()...)
	command.Flags().StringVar(&rows.Start, "start", "", "first `row`")
	command.Flags().StringVar(&rows.End, "end", "", "`row` before which to stop")
	command.Flags().StringVar(&rows.Prefix, "prefix", "", "list only the rows that start with these `bytes`")
	command.Flags().StringVar(&rows.Column, "column", "", "list only this `column`")
	command.MarkFlagsMutuallyExclusive("prefix", "start")
	command.MarkFlagsMutuallyExclusive("prefix", "end")
	return command
}

func fetchScanPage(ctx context.Context, gateway *api.Client, rows api.ScanRange, options api.ListOptions) (listPage[api.ScanEntry], error) {
	response, err := gateway.Scan(ctx, rows, options)
	if err != nil {
		return listPage[api.ScanEntry]{}, err
	}
	return listPage[api.ScanEntry]{
		header: struct {
			Table    string       `json:"table"`
			Kind     string       `json:"kind"`
			Snapshot client.Token `json:"snapshot,omitzero"`
		}{rows.Table, rows.Kind, response.Snapshot},
		summary:    rows.Kind + " of table " + rows.Table,
		items:      response.Entries,
		nextCursor: response.NextCursor,
	}, nil
}

func formatScanEntry(kind string, entry api.ScanEntry) string {
	switch {
	case entry.Value != nil:
		return formatRow(entry.Row, entry.Column, entry.Timestamp, *entry.Value)
	case kind == api.ScanCounters:
		return formatRow(entry.Row, entry.Column, strings.Trim(fmt.Sprint(entry.Sums), "[]"))
	case kind == api.ScanLocks:
		return formatRow(entry.Row, entry.Column, entry.Timestamp, entry.Operation, entry.Primary)
	default:
		return formatRow(entry.Row, entry.Column, entry.Timestamp, entry.Observer, entry.State, entry.Cause)
	}
}
