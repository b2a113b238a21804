package domain

import (
	"errors"
	"fmt"

	"github.com/weppos/publicsuffix-go/publicsuffix"
)

// GetDefaultSuffixList returns the Public Suffix List built into this binary,
// private section included, in the list's text format. A cluster stores it at
// creation, so that a later binary with a newer list computes the same domains.
func GetDefaultSuffixList() []byte {
	text := []byte("// " + publicsuffix.ListVersion + "\n" +
		"// From https://publicsuffix.org/list/, under the Mozilla Public License 2.0.\n")
	rules := publicsuffix.DefaultRules()
	for _, rule := range rules[:] {
		switch rule.Type {
		case publicsuffix.WildcardType:
			text = append(text, "*."...)
		case publicsuffix.ExceptionType:
			text = append(text, '!')
		}
		text = append(append(text, rule.Value...), '\n')
	}
	return text
}

// parseSuffixList returns the rules of suffixList, with names in Punycode.
func parseSuffixList(suffixList []byte) ([]publicsuffix.Rule, error) {
	rules, err := publicsuffix.NewList().LoadString(string(suffixList), &publicsuffix.ParserOption{PrivateDomains: true})
	if err != nil {
		return nil, fmt.Errorf("parse suffix list: %w", err)
	}
	if len(rules) == 0 {
		return nil, errors.New("suffix list has no rules")
	}
	return rules, nil
}
