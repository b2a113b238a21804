package security

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Scope is what a request needs and a token grants. Each includes the lower ones.
// The zero value is no scope.
type Scope int

// The scopes. ScopePublic needs no token.
const (
	ScopePublic Scope = iota + 1
	ScopeRead
	ScopeWrite
	ScopeAdmin
)

var (
	scopeNames  = []string{"none", "public", "read", "write", "admin"}
	tokenScopes = []Scope{ScopeRead, ScopeWrite, ScopeAdmin}
	// tokenPattern is the syntax of a bearer token in RFC 6750, section 2.1.
	tokenPattern = regexp.MustCompile(`^[A-Za-z0-9._~+/-]+=*$`)
)

// String returns the name of the scope, such as "read".
func (s Scope) String() string { return scopeNames[s] }

// ParseToken returns text without surrounding white space. Its error names source,
// and never quotes text.
func ParseToken(text, source string) (string, error) {
	token := strings.TrimSpace(text)
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("%s does not hold a token, which is one word of letters, digits and -._~+/=", source)
	}
	return token, nil
}

// ReadTokenFile returns the token in a file.
func ReadTokenFile(path string) (string, error) {
	content, err := readTextFile(path)
	if err != nil {
		return "", err
	}
	return ParseToken(string(content), path)
}

// Tokens holds the hashes of the tokens that a gateway accepts.
type Tokens struct{ grants []grant }

type grant struct {
	scope Scope
	name  string
	hash  []byte
}

func hashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// loadTokens reads the files in directory, each named SCOPE-ANYTHING and holding
// the SHA-256 hash of one token in hexadecimal.
func loadTokens(directory string) (*Tokens, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	tokens := &Tokens{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		scopeName, _, _ := strings.Cut(entry.Name(), "-")
		scope := Scope(slices.Index(scopeNames, scopeName))
		if !slices.Contains(tokenScopes, scope) {
			return nil, fmt.Errorf("the name of %s does not start with read-, write- or admin-", path)
		}
		content, err := readTextFile(path)
		if err != nil {
			return nil, err
		}
		hash, err := hex.DecodeString(strings.TrimSpace(string(content)))
		if err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("%s does not hold a SHA-256 hash of %d hexadecimal digits", path, 2*sha256.Size)
		}
		tokens.grants = append(tokens.grants, grant{scope, entry.Name(), hash})
	}
	if len(tokens.grants) == 0 {
		return nil, fmt.Errorf("%s holds no token hash", directory)
	}
	return tokens, nil
}

// FindToken returns the scope and the file name of the request's bearer token, or ScopePublic if it
// has none or an unknown one. The time it takes does not depend on how much of a
// token is right.
func (t *Tokens) FindToken(request *http.Request) (granted Scope, name string) {
	granted = ScopePublic
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || token == "" {
		return granted, ""
	}
	hash := hashToken(strings.TrimLeft(token, " "))
	for _, candidate := range t.grants {
		if subtle.ConstantTimeCompare(hash, candidate.hash) == 1 && candidate.scope > granted {
			granted, name = candidate.scope, candidate.name
		}
	}
	return granted, name
}
