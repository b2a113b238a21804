// Package domain maps hosts to registrable domains by the Public Suffix List.
package domain

import (
	"strings"

	"github.com/weppos/publicsuffix-go/publicsuffix"
)

// suffixFlags describes the rules at and below one name.
type suffixFlags uint8

const (
	flagSuffix     suffixFlags = 1 << iota // The name is a public suffix.
	flagWildcard                           // Every child of the name is a public suffix.
	flagException                          // The name is registrable despite a wildcard.
	flagDescendant                         // Some rule names a descendant of the name.
)

// Resolver finds registrable domains by one suffix list. It is immutable and
// safe for concurrent use.
type Resolver struct {
	flagsByName map[string]suffixFlags
}

// NewResolver returns the Resolver for suffixList, a text in the format of the
// Public Suffix List. The rules of the private section apply.
func NewResolver(suffixList []byte) (*Resolver, error) {
	rules, err := parseSuffixList(suffixList)
	if err != nil {
		return nil, err
	}
	flagsByName := make(map[string]suffixFlags, len(rules))
	for _, rule := range rules {
		switch rule.Type {
		case publicsuffix.WildcardType:
			flagsByName[rule.Value] |= flagWildcard
		case publicsuffix.ExceptionType:
			flagsByName[rule.Value] |= flagException
		default:
			flagsByName[rule.Value] |= flagSuffix
		}
		for _, parent, found := strings.Cut(rule.Value, "."); found; _, parent, found = strings.Cut(parent, ".") {
			flagsByName[parent] |= flagDescendant
		}
	}
	return &Resolver{flagsByName: flagsByName}, nil
}

// GetDomain returns the registrable domain of host, which is normalized as by
// urlnorm.GetHost or NormalizeName. An IP address, a public suffix and a
// one-label host are their own domains. The result is a suffix of host, and the
// call does not allocate.
func (r *Resolver) GetDomain(host string) string {
	start := strings.LastIndexByte(host, '.') + 1
	if start == 0 || isDecimal(host[start:]) {
		return host
	}
	// The last label is a public suffix even if no rule names it.
	suffixStart := start
	flags := r.flagsByName[host[start:]]
	for start > 0 && flags&(flagWildcard|flagDescendant) != 0 {
		start = findPreviousLabel(host, start)
		parentFlags := flags
		flags = r.flagsByName[host[start:]]
		if flags&flagException != 0 {
			return host[start:]
		}
		if flags&flagSuffix != 0 || parentFlags&flagWildcard != 0 {
			suffixStart = start
		}
	}
	if suffixStart == 0 {
		return host
	}
	return host[findPreviousLabel(host, suffixStart):]
}

// HasAllSubdomains reports whether every host under name, a result of GetDomain, has that domain too.
func (r *Resolver) HasAllSubdomains(name string) bool {
	return r.flagsByName[name]&flagDescendant == 0 && r.GetDomain("a."+name) == name
}

// findPreviousLabel returns the start of the label before the one at start.
func findPreviousLabel(host string, start int) int {
	return strings.LastIndexByte(host[:start-1], '.') + 1
}

// isDecimal identifies IPv4 addresses: no other normalized host ends in a number.
func isDecimal(label string) bool {
	for index := range len(label) {
		if label[index] < '0' || label[index] > '9' {
			return false
		}
	}
	return true
}
