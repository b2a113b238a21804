package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

const (
	localTLSUsage = "use TLS and tokens, which are created in the subdirectory tls of the data directory"
	// expiryWarningPeriod is how long before its certificate expires a starting node warns.
	expiryWarningPeriod = 30 * 24 * time.Hour
)

// nodeSecurity holds a node's security flags, and what load derives from them.
type nodeSecurity struct {
	tlsDirectory string
	isInsecure   bool

	// tlsConfig is nil without tlsDirectory.
	tlsConfig     *tls.Config
	dialOptions   []grpc.DialOption
	serverOptions []grpc.ServerOption
}

func addTLSDirectoryFlag(command *cobra.Command, target *string, usage string) {
	command.Flags().StringVar(target, "tls-dir", "", "`directory` from 'cutwater cert' "+usage)
	// It fails only for a flag that does not exist.
	_ = command.MarkFlagDirname("tls-dir")
}

func (s *nodeSecurity) addFlags(command *cobra.Command) {
	addTLSDirectoryFlag(command, &s.tlsDirectory, "with this node's certificates; required off loopback")
	command.Flags().BoolVar(&s.isInsecure, "insecure", false, "allow addresses off loopback without encryption or authentication")
	command.MarkFlagsMutuallyExclusive("tls-dir", "insecure")
}

// load reads the TLS directory. Without one, it checks the addresses of command.
func (s *nodeSecurity) load(command *cobra.Command, coordinators []string, logger *slog.Logger) (err error) {
	switch {
	case s.tlsDirectory != "":
		if s.tlsConfig, err = security.LoadNodeTLS(s.tlsDirectory); err != nil {
			return explainTLSDirectoryError(command.Name(), err)
		}
	case s.isInsecure:
		logger.Warn("--insecure: traffic is not encrypted, and whoever can connect has full access")
	default:
		if err := checkLoopbackAddresses(command, coordinators); err != nil {
			return err
		}
	}
	credentials := rpc.NewCredentials(s.tlsConfig, logger)
	s.dialOptions = []grpc.DialOption{grpc.WithTransportCredentials(credentials)}
	s.serverOptions = []grpc.ServerOption{grpc.Creds(credentials)}
	return nil
}

// checkLoopbackAddresses covers every address flag of command, so that a new one
// needs no check of its own.
func checkLoopbackAddresses(command *cobra.Command, coordinators []string) error {
	var flagName, refusedAddress string
	check := func(name, address string) {
		if address != "" && !security.IsLoopback(address) {
			flagName, refusedAddress = name, address
		}
	}
	for _, address := range coordinators {
		check("coordinators", address)
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Value.Type() == addressTypeName {
			check(flag.Name, flag.Value.String())
		}
	})
	if refusedAddress == "" {
		return nil
	}
	return newUsageError(`--%s %s is not a loopback address, so this %s needs TLS.
Run 'cutwater cert --output-dir D --gateway-hosts HOSTS' once for the cluster, copy D/%s
to this machine, and name the copy with --tls-dir.
On a network where everyone may read and change all data, give --insecure instead`,
		flagName, refusedAddress, command.Name(), getTLSDirectoryName(command.Name()))
}

// getTLSDirectoryName returns which directory of 'cutwater cert' a role needs.
func getTLSDirectoryName(role string) string {
	if role == "gateway" {
		return security.GatewayDirectoryName
	}
	return security.NodeDirectoryName
}

func explainTLSDirectoryError(role string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--tls-dir: %w\nA %s needs the directory D/%s that 'cutwater cert --output-dir D' creates", err, role, getTLSDirectoryName(role))
	}
	return fmt.Errorf("--tls-dir: %w", err)
}

// reportExpiry logs when the certificate of config expires, and exports that as a metric.
func reportExpiry(options nodeOptions, certificateName string, config *tls.Config) {
	expiry := security.GetExpiry(config)
	level, message := slog.LevelInfo, "using TLS"
	if time.Until(expiry) < expiryWarningPeriod {
		level, message = slog.LevelWarn, "a certificate expires soon; 'cutwater cert --help' says how to renew it"
	}
	options.logger.Log(context.Background(), level, message, "certificate", certificateName, "expires_at", expiry)
	options.monitor.AddSource(func(scrape monitor.Scrape) {
		scrape.AddGauge("certificate_expiry_timestamp_seconds", "When a certificate of the node, or an authority of its chain, expires.", float64(expiry.Unix()), "certificate", certificateName)
	})
}
