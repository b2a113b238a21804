package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
)

// listPage is one response of a list query.
type listPage[Item any] struct {
	// header holds the JSON fields of the result, other than the items and the cursor.
	header any
	// summary describes the whole list in one line.
	summary    string
	items      []Item
	nextCursor string
	// warning, unless it is empty, says why the whole list is incomplete.
	warning string
}

// listQuery describes a query whose result is paged at one snapshot.
type listQuery[Item any] struct {
	// itemsField is the JSON field that holds the items.
	itemsField string
	fetchPage  func(ctx context.Context, gateway *api.Client, argument string, options api.ListOptions) (listPage[Item], error)
	formatItem func(Item) string
}

func newListCommand[Item any](command *cobra.Command, query listQuery[Item]) *cobra.Command {
	var options api.ListOptions
	command = newQueryCommand(command, func(ctx context.Context, connection *connection, argument string, readOptions api.ReadOptions) error {
		options.ReadOptions = readOptions
		return query.printList(ctx, connection, argument, options)
	})
	addIntegerFlag(command, &options.Limit, 0, "limit", "print at most this many items; 0 prints all")
	command.Flags().StringVar(&options.Cursor, "cursor", "", "continue from the `next_cursor` of a result that --limit cut, at its snapshot")
	for _, name := range []string{"fresh", "min-snapshot", "snapshot"} {
		command.MarkFlagsMutuallyExclusive("cursor", name)
	}
	return command
}

// printList prints up to options.Limit items, or all if that is zero, and holds
// one page in memory. A failure leaves the JSON form unterminated.
func (q listQuery[Item]) printList(ctx context.Context, connection *connection, argument string, options api.ListOptions) error {
	output := bufio.NewWriter(connection.stdout)
	limit, itemCount := options.Limit, 0
	for isFirstPage := true; ; isFirstPage = false {
		options.Limit = api.MaxListLimit
		if limit > 0 {
			options.Limit = min(options.Limit, limit-itemCount)
		}
		page, err := callGateway(ctx, connection, func(ctx context.Context) (listPage[Item], error) {
			return q.fetchPage(ctx, connection.gateway, argument, options)
		})
		if err != nil {
			return err
		}
		isLastPage := page.nextCursor == "" || limit > 0 && itemCount+len(page.items) >= limit
		if connection.isJSON {
			err = q.writeJSONPage(output, page, isFirstPage, itemCount > 0, isLastPage)
		} else {
			for _, item := range page.items {
				fmt.Fprint(output, q.formatItem(item))
			}
		}
		if err == nil {
			err = output.Flush()
		}
		if err != nil {
			return err
		}
		itemCount += len(page.items)
		if isLastPage {
			if page.warning != "" {
				connection.stderr.printLine("%s", page.warning)
			}
			if page.nextCursor != "" && !connection.isJSON {
				connection.stderr.printLine("%s; %d shown", escapeText(page.summary), itemCount)
			} else if isTerminal(connection.stdout) && !connection.isJSON {
				connection.stderr.printLine("%s", escapeText(page.summary))
			}
			return nil
		}
		options.Cursor = page.nextCursor
	}
}

// writeJSONPage writes the part of the result object that page contributes.
func (q listQuery[Item]) writeJSONPage(output *bufio.Writer, page listPage[Item], isFirstPage, hasEarlierItems, isLastPage bool) error {
	if isFirstPage {
		header, err := encodeJSON(page.header)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "%s,%q:[", header[:len(header)-1], q.itemsField)
	}
	if len(page.items) > 0 {
		items, err := encodeJSON(page.items)
		if err != nil {
			return err
		}
		if hasEarlierItems {
			fmt.Fprint(output, ",")
		}
		fmt.Fprintf(output, "%s", items[1:len(items)-1])
	}
	if !isLastPage {
		return nil
	}
	if page.nextCursor == "" {
		fmt.Fprint(output, "]}\n")
		return nil
	}
	cursor, err := encodeJSON(page.nextCursor)
	fmt.Fprintf(output, "],\"next_cursor\":%s}\n", cursor)
	return err
}

func newInlinksCommand() *cobra.Command {
	var selection api.InlinkSelection
	command := newListCommand(&cobra.Command{
		Use:     "inlinks URL",
		Short:   "List the links to a URL",
		Long:    "List the links to URL at one snapshot, one per line: source, anchor and rel,\nseparated by tabs. --follow-redirects adds a column with the URL that the link\nnames, which is empty for a direct link.",
		Example: "  cutwater inlinks https://example.com/ --limit 20",
	}, listQuery[api.Inlink]{
		itemsField: "inlinks",
		fetchPage: func(ctx context.Context, gateway *api.Client, target string, options api.ListOptions) (listPage[api.Inlink], error) {
			return fetchInlinks(ctx, gateway, target, options, selection)
		},
		formatItem: func(link api.Inlink) string {
			if selection.FollowsRedirects {
				return formatRow(link.Source, link.Anchor, strings.Join(link.Rel, ","), link.Via)
			}
			return formatRow(link.Source, link.Anchor, strings.Join(link.Rel, ","))
		},
	})
	addFollowRedirectsFlag(command, &selection.FollowsRedirects)
	command.Flags().BoolVar(&selection.IsExternal, "external", false, "only the links from other domains")
	addNonEmptyFlag(command, &selection.SourceDomain, "source-domain", "name", "only the links from this registrable domain")
	addIntegerFlag(command, &selection.MaxPerDomain, 1, "per-domain", "at most this many links from each domain")
	return command
}

func fetchInlinks(ctx context.Context, gateway *api.Client, target string, options api.ListOptions, selection api.InlinkSelection) (listPage[api.Inlink], error) {
	response, err := gateway.ListSelectedInlinks(ctx, target, selection, options)
	if err != nil {
		return listPage[api.Inlink]{}, err
	}
	return listPage[api.Inlink]{
		header:     api.CountResponse{Target: response.Target, Count: response.Count, Redirects: response.Redirects, Snapshot: response.Snapshot},
		summary:    formatCount(response.Count, "link") + " to " + response.Target,
		items:      response.Inlinks,
		warning:    describeRedirectTruncation(response.Redirects),
		nextCursor: response.NextCursor,
	}, nil
}

func newDuplicatesCommand() *cobra.Command {
	return newListCommand(&cobra.Command{
		Use:     "duplicates URL",
		Short:   "List the pages with the same content as a URL",
		Long:    "List the cluster of URL at one snapshot, one page per line. The first is the\ncanonical URL. The summary and --json also name the preferred URL, which takes\nnoindex and the declared canonical URLs into account.",
		Example: "  cutwater duplicates https://example.com/index.html",
	}, listQuery[string]{
		itemsField: "members",
		fetchPage:  fetchDuplicates,
		formatItem: func(member string) string { return formatRow(member) },
	})
}

func fetchDuplicates(ctx context.Context, gateway *api.Client, pageURL string, options api.ListOptions) (listPage[string], error) {
	response, err := gateway.ListDuplicates(ctx, pageURL, options)
	if err != nil {
		return listPage[string]{}, err
	}
	summary := formatCount(response.Size, "page") + " with content hash " + response.ContentHash + "; preferred URL: " + cmp.Or(response.PreferredURL, "none")
	if response.Size == 0 {
		summary = response.URL + " is in no cluster: it is not a live page with a content hash"
	}
	return listPage[string]{
		header: struct {
			URL          string `json:"url"`
			ContentHash  string `json:"content_hash"`
			Size         int64  `json:"size"`
			CanonicalURL string `json:"canonical_url"`
			PreferredURL string `json:"preferred_url"`
			api.Snapshot
		}{response.URL, response.ContentHash, response.Size, response.CanonicalURL, response.PreferredURL, response.Snapshot},
		summary:    summary,
		items:      response.Members,
		nextCursor: response.NextCursor,
	}, nil
}
