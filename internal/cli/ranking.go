package cli

import (
	"bufio"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
)

// negatedBool is a boolean flag that is on by default.
type negatedBool struct{ isOff *bool }

func (b negatedBool) String() string { return strconv.FormatBool(!*b.isOff) }

func (b negatedBool) Type() string { return "bool" }

func (b negatedBool) Set(text string) error {
	isOn, err := strconv.ParseBool(text)
	*b.isOff = !isOn
	return err
}

func addRankingViewsFlag(command *cobra.Command, omitsRankingViews *bool) {
	const usage = "give a new or upgraded index the ranking views; an index keeps its first setting"
	command.Flags().VarPF(negatedBool{omitsRankingViews}, "ranking-views", "", usage).NoOptDefVal = "true"
}

func addRankingRow(rows table, index *api.IndexStatus) {
	if index != nil && index.Watermark != 0 {
		rows.addRow("ranking", "lag "+formatDuration(time.Duration(index.RankingStatus.LagMilliseconds)*time.Millisecond))
	} else if index != nil && index.State == api.RankingComplete {
		rows.addRow("ranking", "lag unknown")
	} else if index != nil && index.State != "" {
		rows.addRow("ranking", index.State)
	}
}

func newFeaturesCommand() *cobra.Command {
	var consolidates bool
	command := newQueryCommand(&cobra.Command{
		Use:   "features URL",
		Short: "Print the external links, referring domains and top anchors of a URL",
		Long: `Print the external links, referring domains and top anchors of a URL.

With --consolidate, each number is a sum over the URL, the URLs that redirect to it and
the other members of its cluster. A domain then counts once for each of those URLs to
which it links, and an anchor only where it is among the first 32.`,
		Example: "  cutwater features https://example.com/ --consolidate",
	}, func(ctx context.Context, connection *connection, target string, options api.ReadOptions) error {
		response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.FeaturesResponse, error) {
			return connection.gateway.GetFeatures(ctx, target, consolidates, options)
		})
		if err != nil {
			return err
		}
		if response.Consolidated != nil && response.Consolidated.Truncated {
			connection.stderr.printLine("the URL has more redirects and duplicates than the %d that are included", response.Consolidated.URLCount)
		}
		return connection.printResult(response, func(rows table) { addFeatureRows(rows, response) })
	})
	command.Flags().BoolVar(&consolidates, "consolidate", false, "add the features of the URL's redirects and duplicates, up to 1,000 of them")
	return command
}

func addFeatureRows(rows table, response *api.FeaturesResponse) {
	rows.addRow("target", response.Target)
	if response.Consolidated != nil {
		rows.addRow("consolidated", formatCount(response.Consolidated.URLCount, "other URL"))
	}
	rows.addRow("inlinks", response.Inlinks)
	rows.addRow("external_inlinks", response.ExternalInlinks)
	rows.addRow("followed_external_inlinks", response.FollowedExternalInlinks)
	rows.addRow("referring_domains", response.ReferringDomains)
	if len(response.Anchors) > 0 {
		rows.addRow()
		rows.addRow("LINKS", "ANCHOR")
	}
	for _, anchor := range response.Anchors {
		rows.addRow(anchor.Links, anchor.Text)
	}
}

func newReferrersCommand() *cobra.Command {
	return newListCommand(&cobra.Command{
		Use:     "referrers DOMAIN",
		Short:   "List the domains that link to a domain",
		Long:    "List the other domains that link to the registrable domain of DOMAIN at one\nsnapshot, one per line: domain, links and followed links, separated by tabs.",
		Example: "  cutwater referrers example.com --limit 20",
	}, listQuery[api.DomainLink]{
		itemsField: "referrers",
		fetchPage: func(ctx context.Context, gateway *api.Client, name string, options api.ListOptions) (listPage[api.DomainLink], error) {
			response, err := gateway.ListReferrers(ctx, name, options)
			if err != nil {
				return listPage[api.DomainLink]{}, err
			}
			summary := formatCount(response.ReferringDomains, "referring domain") + " of " + response.Domain
			return listPage[api.DomainLink]{header: response.ReferrersSummary, summary: summary, items: response.Referrers, nextCursor: response.NextCursor}, nil
		},
		formatItem: func(link api.DomainLink) string { return formatRow(link.SourceDomain, link.Links, link.FollowedLinks) },
	})
}

func newTopCommand() *cobra.Command {
	options := api.TopOptions{Limit: api.DefaultListLimit}
	command := newQueryCommand(&cobra.Command{
		Use:   "top urls|domains|clusters",
		Short: "List the most linked URLs or domains, or the largest clusters",
		Long: `List the URLs or the domains with the most referring domains, or the largest
clusters, one per line and with tabs between the columns:

  urls      URL, referring domains, external inlinks, followed external inlinks
  domains   domain, referring domains, external inlinks, pages
  clusters  canonical URL, size, content hash, preferred URL`,
		Example: "  cutwater top domains --limit 20\n  cutwater top urls --state absent\n  cutwater top urls --domain example.com --state gone",
	}, func(ctx context.Context, connection *connection, list string, readOptions api.ReadOptions) error {
		options.ReadOptions = readOptions
		return printTopList(ctx, connection, list, options)
	})
	addIntegerFlag(command, &options.Limit, 1, "limit", "print at most this many items")
	addNonEmptyFlag(command, &options.Domain, "domain", "name", "only the URLs of this registrable domain")
	addChoiceFlag(command, &options.State, "state", "only the URLs that were never crawled, or that are gone", api.StateAbsent, api.StateGone)
	return command
}

func printTopList(ctx context.Context, connection *connection, list string, options api.TopOptions) error {
	switch {
	case list == "urls":
		return printTopRows(ctx, connection, connection.gateway.ListTopURLs, options, func(row api.LinkFeatures) string {
			return formatRow(row.Target, row.ReferringDomains, row.ExternalInlinks, row.FollowedExternalInlinks)
		})
	case list != "domains" && list != "clusters":
		return newUsageError("the list is %.100q, expected urls, domains or clusters", list)
	case options.Domain != "" || options.State != "":
		return newUsageError("--domain and --state apply only to the list urls")
	case list == "domains":
		return printTopRows(ctx, connection, connection.gateway.ListTopDomains, options, func(row api.RankedDomain) string {
			return formatRow(row.Domain, *row.ReferringDomains, row.ExternalInlinks, row.Pages)
		})
	default:
		return printTopRows(ctx, connection, connection.gateway.ListTopClusters, options, func(row api.ClusterSummary) string {
			return formatRow(row.CanonicalURL, row.Size, row.ContentHash, row.PreferredURL)
		})
	}
}

func printTopRows[Row any](ctx context.Context, connection *connection, listTop func(context.Context, api.TopOptions) (*api.TopResponse[Row], error),
	options api.TopOptions, formatItem func(Row) string,
) error {
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.TopResponse[Row], error) { return listTop(ctx, options) })
	if err != nil {
		return err
	}
	if connection.isJSON {
		return writeJSONLine(connection.stdout, response)
	}
	output := bufio.NewWriter(connection.stdout)
	for _, row := range response.Results {
		fmt.Fprint(output, formatItem(row))
	}
	return output.Flush()
}
