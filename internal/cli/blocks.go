package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func newBlockCommand() *cobra.Command {
	return newBlockChangeCommand(&cobra.Command{
		Use:   "block PATTERN",
		Short: "Remove a URL, a URL prefix or a domain, and keep it out",
		Long: `Delete the pages that PATTERN matches, refuse their new versions, and hide the
links to them. PATTERN is one URL unless a flag says otherwise. The command returns
once that is complete. If it is interrupted, the gateways complete it.

A prefix is normalized like a URL, but a final "." or ".." stays, and a fragment is
rejected. A domain must be registrable: www.example.com is rejected.`,
		Example: "  cutwater block https://example.com/private\n  cutwater block --domain spam.example",
	}, "blocked", (*api.Client).AddBlock)
}

func newUnblockCommand() *cobra.Command {
	return newBlockChangeCommand(&cobra.Command{
		Use:     "unblock PATTERN",
		Short:   "Remove a block",
		Long:    "Remove the block with exactly this pattern and kind, if there is one, and show\nthe links that it hid. Its pages return when they are ingested again.",
		Example: "  cutwater unblock --domain spam.example",
	}, "no block is left for", (*api.Client).RemoveBlock)
}

func newBlockChangeCommand(command *cobra.Command, outcome string, sendChange func(*api.Client, context.Context, api.Block) (*api.BlockResponse, error)) *cobra.Command {
	var isPrefix, isDomain bool
	command.Args = requireOneArgument("PATTERN")
	command, options := newClientCommand(command, func(ctx context.Context, connection *connection, arguments []string) error {
		kind := linkindex.BlockURL
		if isPrefix {
			kind = linkindex.BlockPrefix
		} else if isDomain {
			kind = linkindex.BlockDomain
		}
		stopProgress := connection.showClusterJob(ctx, command.Name(), "updating the pages")
		response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.BlockResponse, error) {
			return sendChange(connection.gateway, ctx, api.Block{Kind: string(kind), Pattern: arguments[0]})
		})
		stopProgress()
		if err != nil {
			return convertInvalidRequest(err)
		}
		return connection.printResult(response, func(rows table) {
			rows.addRow(fmt.Sprintf("%s %s %s at snapshot %s", outcome, response.Kind, response.Pattern, response.Token))
		})
	})
	command.Flags().BoolVar(&isPrefix, "url-prefix", false, "PATTERN is a prefix of URLs, with their scheme and whole host")
	command.Flags().BoolVar(&isDomain, "domain", false, "PATTERN is a registrable domain, with all its hosts")
	command.MarkFlagsMutuallyExclusive("url-prefix", "domain")
	options.addTimeoutFlag(command, 0)
	return command
}

func newBlocksCommand() *cobra.Command {
	command, options := newClientCommand(&cobra.Command{
		Use:   "blocks",
		Short: "List the blocks",
		Long:  "List the blocks, one per line: kind, state and pattern.",
		Args:  requireNoArguments,
	}, func(ctx context.Context, connection *connection, _ []string) error {
		response, err := callGateway(ctx, connection, func(ctx context.Context) (*api.BlocksResponse, error) {
			return connection.gateway.ListBlocks(ctx)
		})
		if err != nil {
			return err
		}
		return connection.printResult(response, func(rows table) {
			for _, block := range response.Blocks {
				rows.addRow(block.Kind, block.State, block.Pattern)
			}
		})
	})
	options.addTimeoutFlag(command, defaultQueryTimeout)
	return command
}
