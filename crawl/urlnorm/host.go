package urlnorm

import (
	"encoding/hex"
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	whatwg "github.com/nlnwa/whatwg-url/url"
	"golang.org/x/net/idna"
	"golang.org/x/text/unicode/norm"
	"golang.org/x/text/unicode/rangetable"
)

// The library's handling of domains differs from the URL Standard: it refuses
// "_" next to an international label, validates Punycode in ASCII hosts, and
// reads "-1" as a number. It has no option to replace that step, so encodeHost
// converts the domain and passes the result through it in hexadecimal, and
// decodeHost restores it. IP addresses remain the library's.
const (
	encodedHostPrefix = "h"
	// invalidHost is a host that the library refuses.
	invalidHost = "^"
	// maxUnicodeHostBytes bounds the input of Punycode, whose time is quadratic.
	maxUnicodeHostBytes = 8 * maxHostBytes
)

// idnaProfile is the URL Standard's "domain to ASCII" with beStrict false.
var idnaProfile = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.Transitional(false),
	idna.StrictDomainName(false), idna.CheckHyphens(false), idna.CheckJoiners(true), idna.VerifyDNSLength(false))

func encodeHost(_ *whatwg.Url, rawHost string) string {
	if strings.HasPrefix(rawHost, "[") {
		if strings.Count(rawHost, "[") > 1 || strings.Count(rawHost, "]") > 1 {
			return invalidHost
		}
		return rawHost
	}
	host, ok := convertDomainToASCII(rawHost)
	switch {
	case !ok:
		return invalidHost
	case !endsInNumber(host):
		return encodedHostPrefix + hex.EncodeToString([]byte(host))
	case strings.ContainsAny(host, "+-"):
		return invalidHost
	}
	return host
}

func decodeHost(_ *whatwg.Url, encodedHost string) string {
	host, err := hex.DecodeString(strings.TrimPrefix(encodedHost, encodedHostPrefix))
	if err != nil {
		return "" // validateHost refuses it.
	}
	return string(host)
}

func convertDomainToASCII(rawHost string) (host string, ok bool) {
	host, err := url.PathUnescape(rawHost)
	if err != nil || len(host) > maxUnicodeHostBytes || !utf8.ValidString(host) {
		return "", false
	}
	if strings.ContainsFunc(host, isNonASCII) {
		if strings.ContainsFunc(host, isNewerCharacter) {
			return "", false
		}
		if host, err = idnaProfile.ToASCII(norm.NFC.String(strings.Map(applyNewerIDNAMapping, host))); err != nil {
			return "", false
		}
		// A label that was already in Punycode has been validated too.
		if decoded, _ := idna.Punycode.ToUnicode(host); strings.ContainsFunc(decoded, isNewerCharacter) {
			return "", false
		}
	}
	isForbidden := func(character rune) bool { return whatwg.ForbiddenDomainCodePoint.Test(uint(character)) } //nolint:gosec // Runes are not negative.
	return strings.ToLower(host), host != "" && !strings.ContainsFunc(host, isForbidden)
}

// unicode15Characters are those that the tables of every supported Go release know.
var unicode15Characters = rangetable.Assigned("15.0.0")

// isNewerCharacter reports whether UTS #46 allows character in a host only after Unicode 15.0.
// Such a host has no key, whichever tables x/net/idna is built with.
func isNewerCharacter(character rune) bool {
	const mongolianTodoSoftHyphen = 0x1806
	return character == mongolianTodoSoftHyphen || !unicode.Is(unicode15Characters, character)
}

// applyNewerIDNAMapping applies the changes to existing characters that UTS #46
// made after Unicode 15.0. x/net/idna picks its Unicode version by the Go
// release, and a key must not depend on that.
func applyNewerIDNAMapping(character rune) rune {
	switch {
	case character == 0x1E9E, character == 0x04C0, character == 0x2132, character == 0x2183,
		0x10A0 <= character && character <= 0x10C5:
		return unicode.ToLower(character)
	case character == 0x115F, character == 0x1160, character == 0x17B4, character == 0x17B5, character == 0x180E,
		0x2061 <= character && character <= 0x2063, 0x206A <= character && character <= 0x206F,
		character == 0x3164, character == 0xFFA0, 0x1D173 <= character && character <= 0x1D17A:
		return -1
	}
	return character
}

// endsInNumber reports whether host, in lower case, is to be read as IPv4.
func endsInNumber(host string) bool {
	host = strings.TrimSuffix(host, ".")
	label := host[strings.LastIndexByte(host, '.')+1:]
	if digits, isHex := strings.CutPrefix(label, "0x"); isHex {
		return strings.Trim(digits, "0123456789abcdef") == ""
	}
	return label != "" && strings.Trim(label, "0123456789") == ""
}

// validateHost applies the DNS length rules, which WHATWG parsing does not.
func validateHost(host string) error {
	if len(host) > maxHostBytes {
		return fmt.Errorf("%w: host has %d bytes, the limit is %d", ErrInvalid, len(host), maxHostBytes)
	}
	for label := range strings.SplitSeq(host, ".") {
		if label == "" || len(label) > maxLabelBytes {
			return fmt.Errorf("%w: host label has %d bytes, expected 1 to %d", ErrInvalid, len(label), maxLabelBytes)
		}
	}
	return nil
}
