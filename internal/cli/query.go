package cli

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// addSnapshotFlags adds the flags that select the snapshot of a read.
func addSnapshotFlags(command *cobra.Command, options *api.ReadOptions) {
	command.Flags().BoolVar(&options.Fresh, "fresh", false, "read at a new snapshot, which may wait for locks")
	addTokenFlag(command, &options.Minimum, "min-snapshot", "read at this snapshot or a later one")
	addTokenFlag(command, &options.Exact, "snapshot", "read at exactly this snapshot")
	addIndexIDFlag(command, &options.IndexID)
	command.MarkFlagsMutuallyExclusive("snapshot", "fresh")
	command.MarkFlagsMutuallyExclusive("snapshot", "min-snapshot")
}

func addIndexIDFlag(command *cobra.Command, indexID *client.Timestamp) {
	addTimestampFlag(command, indexID, "index-id", "fail unless the gateway serves this index, the index_id of an earlier response")
}

// newQueryCommand completes command, whose Use is a name and one argument.
func newQueryCommand(command *cobra.Command, query func(ctx context.Context, connection *connection, argument string, options api.ReadOptions) error) *cobra.Command {
	var readOptions api.ReadOptions
	command.Args = requireOneArgument(strings.Fields(command.Use)[1])
	command, options := newClientCommand(command, func(ctx context.Context, connection *connection, arguments []string) error {
		return convertInvalidRequest(query(ctx, connection, arguments[0], readOptions))
	})
	options.timeout = defaultQueryTimeout
	addDurationFlag(command, &options.timeout, "timeout", "fail if a request takes longer; 0 means never")
	addSnapshotFlags(command, &readOptions)
	return command
}

// convertInvalidRequest turns the gateway's refusal of an argument into a usage error.
func convertInvalidRequest(err error) error {
	if failure, ok := errors.AsType[*api.Error](err); ok && failure.Code == api.CodeInvalidRequest {
		return newUsageError("%s", escapeText(failure.Message))
	}
	return err
}

func newCountCommand() *cobra.Command {
	var followsRedirects bool
	command := newQueryCommand(&cobra.Command{
		Use:     "count URL",
		Short:   "Print the number of links to a URL",
		Example: "  cutwater count https://example.com/",
	}, func(ctx context.Context, connection *connection, target string, options api.ReadOptions) error {
		return printCount(ctx, connection, target, options, followsRedirects)
	})
	addFollowRedirectsFlag(command, &followsRedirects)
	return command
}

func printCount(ctx context.Context, connection *connection, target string, options api.ReadOptions, followsRedirects bool) error {
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.CountResponse, error) {
		if followsRedirects {
			return connection.gateway.CountRedirectedInlinks(ctx, target, options)
		}
		return connection.gateway.CountInlinks(ctx, target, options)
	})
	if err != nil {
		return err
	}
	if warning := describeRedirectTruncation(response.Redirects); warning != "" {
		connection.stderr.printLine("%s", warning)
	}
	return connection.printResult(response, func(rows table) { rows.addRow(response.Count) })
}

func newDomainCommand() *cobra.Command {
	return newQueryCommand(&cobra.Command{
		Use:     "domain NAME",
		Short:   "Print the summary of a domain",
		Long:    "Print the summary of the registrable domain of NAME, which is a host name or a URL.",
		Example: "  cutwater domain example.com",
	}, printDomain)
}

func printDomain(ctx context.Context, connection *connection, name string, options api.ReadOptions) error {
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.DomainResponse, error) {
		return connection.gateway.GetDomain(ctx, name, options)
	})
	if err != nil {
		return err
	}
	return connection.printResult(response, func(rows table) {
		rows.addRow("domain", response.Domain)
		rows.addRow("pages", response.Pages)
		rows.addRow("outlinks", response.Outlinks)
		rows.addRow("inlinks", response.Inlinks)
		rows.addRow("external_inlinks", response.ExternalInlinks)
		if response.ReferringDomains != nil {
			rows.addRow("referring_domains", *response.ReferringDomains)
		}
	})
}

func newPageCommand() *cobra.Command {
	return newQueryCommand(&cobra.Command{
		Use:     "page URL",
		Short:   "Print the indexed version of a page and its links",
		Example: "  cutwater page https://example.com/",
	}, printPage)
}

func printPage(ctx context.Context, connection *connection, pageURL string, options api.ReadOptions) error {
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.PageResponse, error) {
		return connection.gateway.GetPage(ctx, pageURL, options)
	})
	if err != nil {
		return err
	}
	return connection.printResult(response, func(rows table) { addPageRows(rows, response) })
}

func addPageRows(rows table, page *api.PageResponse) {
	rows.addRow("url", page.URL)
	rows.addRow("state", page.State)
	if page.DeletionReason != "" {
		rows.addRow("deletion_reason", page.DeletionReason)
	}
	if page.State != api.StateAbsent {
		rows.addRow("fetched_at", page.FetchedAt.UTC().Format(time.RFC3339Nano))
	}
	if page.Revision != 0 {
		rows.addRow("revision", strconv.FormatInt(page.Revision, 10))
	}
	if !page.RevokedThrough.IsZero() {
		rows.addRow("revoked_through", page.RevokedThrough.UTC().Format(time.RFC3339Nano))
	}
	if !page.LastSeenAt.IsZero() {
		rows.addRow("last_seen_at", page.LastSeenAt.UTC().Format(time.RFC3339Nano))
	}
	if page.RedirectTo != "" {
		rows.addRow("redirect_to", page.RedirectTo)
	}
	if page.ContentHash != "" {
		rows.addRow("content_hash", page.ContentHash)
	}
	if page.DeclaredCanonicalURL != "" {
		rows.addRow("declared_canonical_url", page.DeclaredCanonicalURL)
	}
	if page.Noindex {
		rows.addRow("noindex", "true")
	}
	if page.Metadata != "" {
		rows.addRow("metadata", page.Metadata)
	}
	if page.Pending {
		rows.addRow("pending", "a newer version is committed and not yet indexed")
	}
	if page.Truncated {
		rows.addRow("truncated", "links past the limit per page were dropped")
	}
	if page.State == api.StateLive {
		rows.addRow("links", page.LinkCount)
	}
	if len(page.Links) > 0 {
		rows.addRow()
	}
	// One long URL would push aligned anchors off the screen.
	for _, link := range page.Links {
		line := link.URL
		if link.Anchor != "" {
			line += `  "` + link.Anchor + `"`
		}
		if len(link.Rel) > 0 {
			line += "  [" + strings.Join(link.Rel, ",") + "]"
		}
		rows.addRow(line)
	}
}
