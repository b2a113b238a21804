package cli

import (
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/network/security"
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

func newCertCommand() *cobra.Command {
	var outputDirectory string
	var gatewayHosts []string
	var isJSON bool
	command := &cobra.Command{
		Use:   "cert --output-dir D [--gateway-hosts HOSTS]",
		Short: "Create the certificates and tokens of a cluster",
		Long: `Create the files that are missing in D. No existing file is changed.

  D/ca.pem    the key that issues certificates; keep it off the cluster's machines
  D/node      --tls-dir of coordinators, stores, workers and Go programs
  D/gateway   --tls-dir of gateways
  D/client    ca.crt for --ca-file; a read, a write and an admin token for --token-file
  D/monitor   the client certificate of Prometheus

Nodes read their directory at start, so restart them one at a time after a change.

To renew the certificates, which last two years: remove D/*/*.pem, run this command
again, and copy the directories out.

To rotate a token: remove it from D/client, run this command again, and copy
D/gateway out. Both tokens are then valid. Once the clients have the new one, remove
the older file of that scope from the gateways' tokens directory and from D.

To replace the authority, as after a leak of any key: run this command with a new D,
and follow docs/operations/security.md.`,
		Example: "  cutwater cert --output-dir tls --gateway-hosts cutwater.example.com,10.0.2.1",
		Args:    requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, host := range gatewayHosts {
				if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
					return newUsageError("--gateway-hosts has %q, expected an ASCII DNS name or an IP address, without scheme or port", host)
				}
			}
			files, err := security.CreateFiles(outputDirectory, gatewayHosts)
			if err != nil {
				return err
			}
			if isJSON {
				return writeJSONLine(command.OutOrStdout(), map[string]any{"files": files})
			}
			rows := newTable(command.OutOrStdout())
			rows.addRow("FILE", "STATE", "EXPIRES")
			for _, file := range files {
				row := []any{filepath.Join(outputDirectory, file.Path), "kept"}
				if file.IsCreated {
					row[1] = "created"
				}
				if !file.Expiry.IsZero() {
					row = append(row, file.Expiry.Format(time.DateOnly))
				}
				rows.addRow(row...)
			}
			if err := rows.flush(); err != nil {
				return err
			}
			fmt.Fprintln(command.ErrOrStderr(), "'cutwater cert --help' says which machine gets which directory, and how to renew and rotate.")
			return nil
		},
	}
	addDirectoryFlag(command, &outputDirectory, "output-dir", "where to create the files")
	command.Flags().StringSliceVar(&gatewayHosts, "gateway-hosts", nil, "comma-separated DNS `names` and IP addresses at which clients reach the gateways, besides loopback")
	command.Flags().BoolVar(&isJSON, "json", false, "print the list of files as JSON")
	return command
}
