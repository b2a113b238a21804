package warc

import (
	"cmp"
	"encoding/base32"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// reference holds what identifies an original: the record that a revisit refers to.
// Crawlers state different subsets of it. Unknown fields are empty.
type reference struct {
	recordID, targetURI, date string
	// payloadDigest is normalized.
	payloadDigest string
}

// listKeys returns a key for each identifying set of known fields, the most specific first. A digest
// without a date identifies a body but no fetch, so only includesBodyKeys adds such keys.
func (r reference) listKeys(includesBodyKeys bool) (keys []string) {
	pageURL := normalizeKeyURL(r.targetURI)
	var instant, second, bodyDigest string
	if date, err := ParseDate(r.date); err == nil {
		// A crawler that deduplicates against a CDX index knows only whole seconds.
		instant, second = date.Format(time.RFC3339Nano), date.Format(time.RFC3339)
	}
	if includesBodyKeys {
		bodyDigest = r.payloadDigest
	}
	for _, parts := range [][]string{
		{"id", r.recordID},
		{"dated,digest", pageURL, second, r.payloadDigest},
		{"url,digest", pageURL, bodyDigest},
		{"digest", bodyDigest},
		{"dated,instant", pageURL, instant},
		{"dated,second", pageURL, second},
	} {
		if !slices.Contains(parts, "") {
			keys = append(keys, strings.Join(parts, " "))
		}
	}
	return keys
}

// IsDateKey reports whether key, one of ListRevisitKeys, names a fetch by its URL and date. Several
// different fetches can have it.
func IsDateKey(key string) bool { return strings.HasPrefix(key, "dated,") }

// ListRevisitKeys returns the keys under which to look for the original of revisit, in
// order of preference. The original has one of them among its DescribeOriginal keys.
func ListRevisitKeys(revisit *Record) []string {
	capture, _ := parseCapture(revisit) // The header is valid in any case.
	fields := capture.header
	return reference{
		recordID:      fields.getURI("WARC-Refers-To"),
		targetURI:     cmp.Or(fields.getURI("WARC-Refers-To-Target-URI"), fields.getURI("WARC-Target-URI")),
		date:          fields.getValue("WARC-Refers-To-Date"),
		payloadDigest: capture.getReferencedDigest(),
	}.listKeys(capture.hasOwnStatus())
}

// getReferencedDigest returns the normalized digest that a revisit states for its original, or "".
func (c *capture) getReferencedDigest() string {
	if !c.hasOwnStatus() && isEmptyDigest(c.payloadDigest) {
		return "" // Some crawlers give a 304 the digest of its own, empty body.
	}
	return normalizeDigest(c.payloadDigest)
}

// Original describes a record to which a revisit may refer.
type Original struct {
	// Keys is empty if no revisit can.
	Keys []string
	// Among the records with one key, those with HasWholeContent are the better match, and
	// then the later ones.
	HasWholeContent bool
	Date            time.Time
}

// DescribeOriginal returns the keys by which a revisit can refer to record, and its rank.
func DescribeOriginal(record *Record) Original {
	capture := parseCandidate(record)
	if capture == nil {
		return Original{}
	}
	original := reference{
		recordID: capture.header.getURI("WARC-Record-ID"), targetURI: capture.header.getURI("WARC-Target-URI"),
		date: capture.header.getValue("WARC-Date"), payloadDigest: normalizeDigest(capture.payloadDigest),
	}
	date, _ := ParseDate(original.date) // An invalid date ranks last.
	return Original{Keys: original.listKeys(true), HasWholeContent: capture.hasWholeContent(), Date: date}
}

// Directives is what the HTTP header of a record says about a page besides its body.
type Directives struct {
	URL  string
	Date time.Time
	// HasHeader is false for a 304 and for a revisit without an HTTP header.
	HasHeader bool
	// HasContent reports a header with the status 200 or 203.
	HasContent bool
	// Fields is equal for records with the same directives.
	Fields string
}

// DescribeDirectives returns the Directives of a response or revisit.
func DescribeDirectives(record *Record) Directives {
	capture, _ := parseCapture(record)                         // The header is valid in any case.
	date, _ := ParseDate(capture.header.getValue("WARC-Date")) // An invalid date precedes all others.
	directives := Directives{URL: capture.getKeyURL(), Date: date}
	if directives.HasHeader = capture.hasOwnStatus(); directives.HasHeader {
		directives.HasContent = hasContent(capture.response.status)
		directives.Fields = string(capture.response.header.selectFields(directiveFields...).appendTo(nil))
	}
	return directives
}

func (c *capture) getKeyURL() string { return normalizeKeyURL(c.header.getURI("WARC-Target-URI")) }

// normalizeKeyURL returns "" if targetURI is invalid.
func normalizeKeyURL(targetURI string) string {
	if hasAmbiguousPath(targetURI) {
		return targetURI // Its response is no capture of the normalized URL.
	}
	pageURL, _ := urlnorm.Normalize(targetURI)
	return pageURL
}

// isEmptyDigest reports whether digest is that of no bytes. It is SHA-1 if it names no algorithm.
func isEmptyDigest(digest string) bool {
	if !strings.Contains(digest, ":") {
		digest = "sha1:" + digest
	}
	verifier := newDigestVerifier(digest)
	return verifier != nil && verifier.isMatch()
}

// normalizeDigest gives one form to "sha1:" and "SHA-1:", and to base 16 and base 32.
func normalizeDigest(digest string) string {
	algorithm, value, hasAlgorithm := strings.Cut(strings.ToUpper(digest), ":")
	if !hasAlgorithm {
		return algorithm
	}
	if decoded, err := hex.DecodeString(value); err == nil {
		value = base32.StdEncoding.EncodeToString(decoded)
	}
	return strings.ReplaceAll(algorithm, "-", "") + ":" + strings.TrimRight(value, "=")
}
