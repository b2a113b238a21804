package urlnorm

import (
	"fmt"
	"strings"

	whatwg "github.com/nlnwa/whatwg-url/url"

	"github.com/cutwater/cutwater/crawl/charset"
)

// maxReferenceBytes bounds the input of the full parser, which needs memory
// several times the input's size. It leaves room for a URL of MaxURLBytes with
// every byte escaped.
const maxReferenceBytes = 4 * MaxURLBytes

// maxParserCost bounds the work of the full parser for one Base to several seconds.
// The parser's time for one reference is about the bytes of the base and the reference
// times their separators, so a page with a deep base could take hours.
const maxParserCost = 1 << 35

// Base resolves references against one URL. It is not safe for concurrent use.
type Base struct {
	// url is the normalized base. It is empty if the base has no normal form.
	url string
	// origin is the result of getNormalOrigin for url, and is set on first use.
	origin string
	// parsed is set on first use if url is not empty.
	parsed *whatwg.Url
	// parsedText is the serialization of parsed.
	parsedText   string
	parserCost   int64
	queryCharset *charset.Charset
	// lastOrigin is that of the last normal reference. Most links of a page share one.
	lastOrigin string
}

// NewBase returns the Base for normalizedURL. queryCharset is the charset of
// the document, in which non-ASCII characters of queries are encoded; nil means
// UTF-8. Paths are always encoded in UTF-8.
func NewBase(normalizedURL string, queryCharset *charset.Charset) *Base {
	return &Base{url: normalizedURL, queryCharset: queryCharset.GetOutputCharset()}
}

// Resolve returns the normal form of reference, an absolute or relative URL.
// The result may share memory with reference.
func (b *Base) Resolve(reference string) (string, error) {
	if b.url != "" && len(reference) > 1 && reference[0] == '/' && reference[1] != '/' && isPlainPath(reference) {
		if b.origin == "" {
			b.origin = getNormalOrigin(b.url, "")
		}
		if b.origin != "" && len(b.origin)+len(reference) <= MaxURLBytes {
			return b.origin + reference, nil
		}
	}
	if b.recordIfNormal(reference) {
		return reference, nil
	}
	return b.resolveNonNormal(reference)
}

// IsPlainURL reports that Resolve would return reference unchanged, and that it has only printable
// ASCII characters other than the quote and the backslash. False proves nothing.
func (b *Base) IsPlainURL(reference string) bool {
	pathStart := len(b.lastOrigin)
	if pathStart == 0 || len(reference) <= pathStart || reference[pathStart] != '/' || reference[:pathStart] != b.lastOrigin {
		path, isNormal := skipNormalOrigin(reference)
		if !isNormal || path == "" || path[0] != '/' {
			return false
		}
		pathStart = len(reference) - len(path)
		b.lastOrigin = reference[:pathStart]
	}
	return len(reference) <= MaxURLBytes && isPlainPath(reference[pathStart:])
}

// recordIfNormal is isNormal, and updates b.lastOrigin.
func (b *Base) recordIfNormal(url string) bool {
	origin := getNormalOrigin(url, b.lastOrigin)
	if origin != "" {
		b.lastOrigin = origin
	}
	return origin != ""
}

// Rebase returns the Base that an HTML base element with the given href sets.
// It returns b if href does not parse or is a data: or javascript: URL.
func (b *Base) Rebase(href string) *Base {
	if normalizedURL, err := b.Resolve(href); err == nil {
		return NewBase(normalizedURL, b.queryCharset)
	}
	parsed, err := b.parseReference(trimReference(href))
	if err != nil || parsed.Scheme() == "data" || parsed.Scheme() == "javascript" {
		return b
	}
	return &Base{parsed: parsed, parsedText: parsed.Href(true), queryCharset: b.queryCharset}
}

func (b *Base) resolveNonNormal(reference string) (string, error) {
	reference = trimReference(reference)
	scheme := getScheme(reference)
	if scheme != "" && !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https") {
		return "", ErrUnsupportedScheme
	}
	if len(reference) <= MaxURLBytes {
		if candidate := b.joinReference(reference, scheme != ""); b.recordIfNormal(candidate) {
			return candidate, nil
		}
	}
	parsed, err := b.parseReference(reference)
	if err != nil {
		return "", err
	}
	return formatNormalURL(parsed)
}

// joinReference resolves reference by concatenation. The result is right if it
// is normal: every input for which concatenation is wrong leaves in it a byte
// or a dot segment that a normal URL cannot have.
func (b *Base) joinReference(reference string, hasScheme bool) string {
	if hasScheme {
		if strings.Count(reference, "/") == 2 && !strings.Contains(reference, "?") {
			return reference + "/"
		}
		return reference
	}
	if b.url == "" || reference == "" {
		return b.url
	}
	path, _, _ := strings.Cut(b.url, "?")
	authorityStart := strings.IndexByte(path, '/') + len("//")
	pathStart := authorityStart + strings.IndexByte(path[authorityStart:], '/')
	switch {
	case strings.HasPrefix(reference, "//"):
		return path[:authorityStart-len("//")] + reference
	case reference[0] == '/':
		return path[:pathStart] + reference
	case reference[0] == '?':
		return path + reference
	}
	return joinRelativePath(path, pathStart, reference)
}

// joinRelativePath removes the leading dot segments of reference. url has no query, and its
// path starts at pathStart.
func joinRelativePath(url string, pathStart int, reference string) string {
	lastSlash := strings.LastIndexByte(url, '/')
	for {
		if rest, isParent := strings.CutPrefix(reference, "../"); isParent {
			reference, lastSlash = rest, max(strings.LastIndexByte(url[:lastSlash], '/'), pathStart)
		} else if rest, isCurrent := strings.CutPrefix(reference, "./"); isCurrent {
			reference = rest
		} else {
			return url[:lastSlash+1] + reference
		}
	}
}

// parseReference runs the WHATWG parser on a trimmed reference.
func (b *Base) parseReference(reference string) (parsed *whatwg.Url, err error) {
	if len(reference) > maxReferenceBytes {
		return nil, ErrTooLong
	}
	if b.queryCharset != nil {
		reference = encodeQuery(reference, b.queryCharset)
	}
	if b.parsed == nil && b.url != "" {
		if b.parsed, err = parser.Parse(b.url); err != nil {
			return nil, fmt.Errorf("%w: base %q: %s", ErrInvalid, b.url, describeParseError(err))
		}
		b.parsedText = b.url
	}
	if b.parserCost > maxParserCost {
		return nil, ErrCostLimit
	}
	b.parserCost += int64(len(b.parsedText)+len(reference)) * int64(32+countSeparators(b.parsedText)+countSeparators(reference))
	if parsed, err = parser.BasicParser(reference, b.parsed, nil, whatwg.NoState); err != nil {
		return nil, fmt.Errorf("%w: %s", ErrInvalid, describeParseError(err))
	}
	return parsed, nil
}

func countSeparators(text string) int {
	return strings.Count(text, "/") + strings.Count(text, `\`) + strings.Count(text, "&")
}

// trimReference removes surrounding spaces and control characters, and the
// fragment. Spaces before a fragment belong to the URL, so an empty fragment is
// kept after them to stop the parser from trimming them.
func trimReference(reference string) string {
	reference = strings.TrimFunc(reference, func(character rune) bool { return character <= ' ' })
	index := strings.IndexByte(reference, '#')
	switch {
	case index < 0:
		return reference
	case index > 0 && reference[index-1] <= ' ':
		return reference[:index+1]
	}
	return reference[:index]
}

// getScheme returns the scheme that reference starts with, or "".
func getScheme(reference string) string {
	for index := range len(reference) {
		character := reference[index]
		switch {
		case 'a' <= character|0x20 && character|0x20 <= 'z':
		case character == ':':
			return reference[:index]
		case index == 0 || !strings.ContainsRune("0123456789+-.", rune(character)):
			return ""
		}
	}
	return ""
}
