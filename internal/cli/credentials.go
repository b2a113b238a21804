package cli

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
)

const (
	caFileVariable = "CUTWATER_CA_FILE"
	tokenVariable  = "CUTWATER_TOKEN"
)

// withoutCredentialsKey marks the context of a command whose gateway is not the one
// that the environment describes.
type withoutCredentialsKey struct{}

// credentialFlags holds the flags with which a command reaches a gateway that has TLS.
type credentialFlags struct{ caFile, tokenFile string }

func (f *credentialFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.caFile, "ca-file", "", "`file` with the authority of the gateway's certificate (default $"+caFileVariable+", or the system's)")
	command.Flags().StringVar(&f.tokenFile, "token-file", "", "`file` with a token for the gateway (default: the token in $"+tokenVariable+")")
}

// loadCredentials returns what the flags name, or else what the environment has.
func (f *credentialFlags) loadCredentials() (credentials api.Credentials, err error) {
	credentials.CAFile = cmp.Or(f.caFile, os.Getenv(caFileVariable))
	if f.tokenFile != "" {
		if credentials.Token, err = security.ReadTokenFile(f.tokenFile); errors.Is(err, fs.ErrNotExist) {
			// The value is not repeated, since it may be a token given by mistake.
			err = errors.New("--token-file names no existing file")
		}
	} else if text := os.Getenv(tokenVariable); text != "" {
		credentials.Token, err = security.ParseToken(text, tokenVariable)
	}
	return credentials, err
}

// addDefaultScheme prefixes endpoint with a scheme unless it has one: https if
// credentials has a CA file or a token, and otherwise http.
func addDefaultScheme(endpoint string, credentials api.Credentials) string {
	if strings.Contains(endpoint, "://") {
		return endpoint
	}
	if credentials != (api.Credentials{}) {
		return "https://" + endpoint
	}
	return "http://" + endpoint
}
