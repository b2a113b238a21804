package schema

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

const (
	httpPrefix  = "http://"
	httpsPrefix = "https://"
	httpMarker  = 'h'
	httpsMarker = 's'
)

// splitURL splits a URL into its scheme marker, its host, and the remainder from
// the port on. ok is false unless url is http or https and has no zero byte,
// which holds for every normalized URL.
func splitURL(url string) (marker byte, host, remainder string, ok bool) {
	marker = httpsMarker
	afterScheme, ok := strings.CutPrefix(url, httpsPrefix)
	if !ok {
		marker = httpMarker
		afterScheme, ok = strings.CutPrefix(url, httpPrefix)
	}
	if !ok || strings.IndexByte(afterScheme, 0) >= 0 {
		return 0, "", "", false
	}
	host, _, _ = strings.Cut(afterScheme, "/")
	// A colon inside the brackets of an IPv6 address does not start the port.
	if colon := strings.LastIndexByte(host, ':'); colon >= 0 && !strings.HasSuffix(host, "]") {
		host = host[:colon]
	}
	return marker, host, afterScheme[len(host):], true
}

// GetOrigin returns url, which splitURL must accept, without its path and query.
func GetOrigin(url string) string {
	hostStart := strings.IndexByte(url, '/') + len("//")
	if length := strings.IndexByte(url[hostStart:], '/'); length >= 0 {
		return url[:hostStart+length]
	}
	return url
}

// HasOrigin reports whether url is origin, a result of GetOrigin or "", and a path.
func HasOrigin(url, origin string) bool {
	return len(url) > len(origin) && url[len(origin)] == '/' && url[:len(origin)] == origin
}

// writeURLKey writes the key of url, which splitURL must accept: the host with
// its labels reversed, "/", the scheme marker and the remainder. Since "/" is
// the byte after ".", the keys of a host and its subdomains form one range. A
// key has no zero byte and is shorter than url.
func writeURLKey(key *strings.Builder, url string) {
	marker, host, remainder, _ := splitURL(url)
	writeReversedHost(key, host)
	key.WriteByte('/')
	key.WriteByte(marker)
	key.WriteString(remainder)
}

func writeReversedHost(output *strings.Builder, host string) {
	for dot := strings.LastIndexByte(host, '.'); dot >= 0; dot = strings.LastIndexByte(host, '.') {
		output.WriteString(host[dot+1:])
		output.WriteByte('.')
		host = host[:dot]
	}
	output.WriteString(host)
}

// EncodeURLKey returns the row key of url, for which IsValidURL must hold.
func EncodeURLKey(url string) string {
	var key strings.Builder
	key.Grow(len(url))
	writeURLKey(&key, url)
	return key.String()
}

// DecodeURLKey inverts EncodeURLKey. ok is false if no URL has this key.
func DecodeURLKey(key string) (url string, ok bool) {
	var output strings.Builder
	output.Grow(len(key) + len(httpsPrefix))
	return writeKeyURL(&output, key)
}

// writeKeyURL is DecodeURLKey with a result that is appended to output.
func writeKeyURL(output *strings.Builder, key string) (url string, ok bool) {
	reversedHost, tail, _ := strings.Cut(key, "/")
	start := output.Len()
	switch {
	case tail == "":
		return "", false
	case tail[0] == httpsMarker:
		output.WriteString(httpsPrefix)
	case tail[0] == httpMarker:
		output.WriteString(httpPrefix)
	default:
		return "", false
	}
	writeReversedHost(output, reversedHost)
	output.WriteString(tail[1:])
	url = output.String()[start:]
	_, host, _, ok := splitURL(url)
	return url, ok && len(host) == len(reversedHost)
}

// GetRowURL returns the URL of the page whose row is row, such as a blocked row
// of the observer. For a row that is not a page's it returns row, quoted.
func GetRowURL(row string) string {
	if url, ok := DecodeURLKey(row); ok {
		return url
	}
	return fmt.Sprintf("%q", row)
}

// ErrInvalidURL reports a query argument that cannot be a normalized URL.
var ErrInvalidURL = errors.New("URL is not normalized")

// IsValidURL reports whether url is within the limit and splitURL accepts it.
func IsValidURL(url string) bool {
	hasScheme := strings.HasPrefix(url, httpsPrefix) || strings.HasPrefix(url, httpPrefix)
	return hasScheme && len(url) <= crawl.MaxURLBytes && strings.IndexByte(url, 0) < 0
}

// ValidateURL fails with ErrInvalidURL unless IsValidURL holds.
func ValidateURL(url string) error {
	if !IsValidURL(url) {
		return fmt.Errorf("%w: %.120q", ErrInvalidURL, url)
	}
	return nil
}

// BuildURLKeys returns, for each of urls, the key of each of columns in its row.
func BuildURLKeys(table string, urls []string, columns ...string) ([]client.Key, error) {
	keys := make([]client.Key, 0, len(urls)*len(columns))
	for _, url := range urls {
		if err := ValidateURL(url); err != nil {
			return nil, err
		}
		row := EncodeURLKey(url)
		for _, column := range columns {
			keys = append(keys, client.Key{Table: table, Row: row, Column: column})
		}
	}
	return keys, nil
}
