package urlnorm

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"
)

// The digest is that of Go 1.26, whose x/net/idna has Unicode 15.0. If another Go release or
// library version changes it, stored keys would change: extend isNewerCharacter or
// applyNewerIDNAMapping, and keep the digest.
func TestHostOfEveryCharacterIsPinned(t *testing.T) {
	digest := sha256.New()
	for character := range unicode.MaxRune + 1 {
		if host, ok := convertDomainToASCII("é" + string(character)); ok {
			fmt.Fprintln(digest, character, host)
		}
	}
	require.Equal(t, "8c5478dc301b32cf8a601fb5b1117184a9c89b37e90b5964b9b52d2c22558853", fmt.Sprintf("%x", digest.Sum(nil)))
}
