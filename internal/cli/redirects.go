package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func addFollowRedirectsFlag(command *cobra.Command, followsRedirects *bool) {
	command.Flags().BoolVar(followsRedirects, "follow-redirects", false, "include the links to every URL that redirects to URL")
}

// describeRedirectTruncation returns "" unless an answer omits redirects.
func describeRedirectTruncation(redirects *api.FollowedRedirects) string {
	if redirects == nil || !redirects.Truncated {
		return ""
	}
	return fmt.Sprintf("the answer omits the redirects past %d hops or %d URLs", linkindex.MaxRedirectHops, linkindex.MaxRedirectSources)
}

func newRedirectsCommand() *cobra.Command {
	return newQueryCommand(&cobra.Command{
		Use:     "redirects URL",
		Short:   "Print the redirects from and to a URL",
		Long:    "Print the chain of redirects that starts at URL, and each URL from which\nredirects lead to it, with its number of links.",
		Example: "  cutwater redirects https://example.com/",
	}, printRedirects)
}

func printRedirects(ctx context.Context, connection *connection, pageURL string, options api.ReadOptions) error {
	response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.RedirectsResponse, error) {
		return connection.gateway.GetRedirects(ctx, pageURL, options)
	})
	if err != nil {
		return err
	}
	return connection.printResult(response, func(rows table) { addRedirectRows(rows, response) })
}

func addRedirectRows(rows table, response *api.RedirectsResponse) {
	rows.addRow("url", response.URL)
	for _, target := range response.Chain {
		rows.addRow("redirect_to", target)
	}
	if response.Loop {
		rows.addRow("loop", "the chain returns to an earlier URL")
	}
	if response.ChainTruncated {
		rows.addRow("chain_truncated", fmt.Sprintf("the chain continues past %d hops", len(response.Chain)))
	}
	rows.addRow("sources", len(response.Sources))
	if response.Truncated {
		rows.addRow("truncated", describeRedirectTruncation(&api.FollowedRedirects{Truncated: true}))
	}
	if len(response.Sources) > 0 {
		rows.addRow()
		rows.addRow("HOPS", "LINKS", "SOURCE", "REDIRECT_TO")
	}
	for _, source := range response.Sources {
		rows.addRow(source.HopCount, source.InlinkCount, source.URL, source.RedirectTo)
	}
}
