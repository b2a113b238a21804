package gateway

import (
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/internal/api"
)

// parseQueryString sets r.parameters and returns the request's timeout. It
// refuses a parameter that is not in accepted: a misspelt snapshot option, or an
// unescaped "&" in a URL, would otherwise give a plausible wrong answer.
func (r *request) parseQueryString(accepted []string, defaultTimeout time.Duration) (timeout time.Duration, err error) {
	if r.parameters, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return 0, newInvalidRequestError("query string is not correctly percent-encoded: %v", err)
	}
	for name, values := range r.parameters {
		if name != "timeout" && !slices.Contains(accepted, name) {
			return 0, newInvalidRequestError("unknown parameter %.100q; %s accepts: %s",
				name, r.URL.Path, strings.Join(append(slices.Clone(accepted), "timeout"), ", "))
		}
		if len(values) > 1 {
			return 0, newInvalidRequestError("parameter %s is given %d times", name, len(values))
		}
	}
	return r.getDuration("timeout", defaultTimeout)
}

func (r *request) getDuration(name string, defaultValue time.Duration) (time.Duration, error) {
	if !r.parameters.Has(name) {
		return defaultValue, nil
	}
	duration, err := time.ParseDuration(r.parameters.Get(name))
	if err != nil || duration <= 0 {
		return 0, newInvalidRequestError("parameter %s is %.100q, expected a positive duration such as 30s", name, r.parameters.Get(name))
	}
	return duration, nil
}

func (r *request) getRequired(name string) (string, error) {
	value := r.parameters.Get(name)
	if value == "" {
		return "", newInvalidRequestError("parameter %s is required", name)
	}
	return value, nil
}

// getURL returns the parameter url, normalized.
func (r *request) getURL() (string, error) { return r.getNamedURL("url", urlnorm.Normalize) }

// getURLPrefix returns the parameter url_prefix, normalized.
func (r *request) getURLPrefix() (string, error) {
	return r.getNamedURL("url_prefix", urlnorm.NormalizePrefix)
}

func (r *request) getNamedURL(name string, normalize func(string) (string, error)) (string, error) {
	rawURL, err := r.getRequired(name)
	if err != nil {
		return "", err
	}
	normalized, err := normalize(urlnorm.EscapeInvalidUTF8(rawURL))
	if err != nil {
		return "", newInvalidRequestError("parameter %s is %.200q: %v", name, rawURL, err)
	}
	return normalized, nil
}

// getHost returns the normalized host of a parameter that is a host name or a URL.
func (r *request) getHost(name string) (string, error) {
	if _, err := r.getRequired(name); err != nil {
		return "", err
	}
	return r.getOptionalHost(name)
}

// getOptionalHost is getHost, but returns "" for an absent parameter.
func (r *request) getOptionalHost(name string) (string, error) {
	if !r.parameters.Has(name) {
		return "", nil
	}
	host, err := domain.NormalizeHost(r.parameters.Get(name))
	if err != nil {
		return "", newInvalidRequestError("parameter %s is %.200q: %v", name, r.parameters.Get(name), err)
	}
	return host, nil
}

func (r *request) getBool(name string) (bool, error) {
	if !r.parameters.Has(name) {
		return false, nil
	}
	value, err := strconv.ParseBool(r.parameters.Get(name))
	if err != nil {
		return false, newInvalidRequestError("parameter %s is %.100q, expected true or false", name, r.parameters.Get(name))
	}
	return value, nil
}

func (r *request) getInteger(name string, defaultValue, minimum, maximum int64) (int64, error) {
	if !r.parameters.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseInt(r.parameters.Get(name), 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, newInvalidRequestError("parameter %s is %.100q, expected %d to %d", name, r.parameters.Get(name), minimum, maximum)
	}
	return value, nil
}

// getChoice returns one of choices, or "" for an absent parameter.
func (r *request) getChoice(name string, choices []string) (string, error) {
	value := r.parameters.Get(name)
	if r.parameters.Has(name) && !slices.Contains(choices, value) {
		return "", newInvalidRequestError("parameter %s is %.100q, expected one of: %s", name, value, strings.Join(choices, ", "))
	}
	return value, nil
}

// getTimestamp returns zero for an absent parameter.
func (r *request) getTimestamp(name string) (client.Timestamp, error) {
	if !r.parameters.Has(name) {
		return 0, nil
	}
	timestamp, err := client.ParseTimestamp(r.parameters.Get(name))
	if err != nil {
		return 0, newInvalidRequestError("parameter %s is %.100q, expected a decimal timestamp", name, r.parameters.Get(name))
	}
	return timestamp, nil
}

func (r *request) getReadOptions() (options api.ReadOptions, err error) {
	if options.Fresh, err = r.getBool("fresh"); err != nil {
		return options, err
	}
	if options.Minimum, err = r.getToken("min_snapshot", lowerBoundAdvice); err != nil {
		return options, err
	}
	if options.IndexedThrough, err = r.getToken("indexed_through", lowerBoundAdvice); err != nil {
		return options, err
	}
	if options.Exact, err = r.getSnapshotToken("snapshot", snapshotAdvice); err != nil {
		return options, err
	}
	if !options.Exact.IsZero() && options != (api.ReadOptions{Exact: options.Exact}) {
		return options, newInvalidRequestError("parameter snapshot excludes fresh, min_snapshot and indexed_through")
	}
	return options, nil
}

// listQuery asks for one page of the list of view for url, which is a host in a list of referrers.
type listQuery struct {
	view, url string
	// after is the last URL of the previous page, or empty.
	after   string
	limit   int
	options api.ReadOptions
	// cursorSnapshot is zero for the first page.
	cursorSnapshot client.Token
}

func (r *request) getListQuery(view, subject string) (query listQuery, err error) {
	query.view, query.url = view, subject
	if query.options, err = r.getReadOptions(); err != nil {
		return query, err
	}
	limit, err := r.getInteger("limit", api.DefaultListLimit, 1, api.MaxListLimit)
	if err != nil {
		return query, err
	}
	query.limit = int(limit)
	if cursor := r.parameters.Get("cursor"); cursor != "" {
		query.cursorSnapshot, query.after, err = r.acceptCursor(cursor, view, query.url)
		query.options = api.ReadOptions{Exact: query.cursorSnapshot}
	}
	return query, err
}

func (r *request) getRequiredTimestamp(name string) (client.Timestamp, error) {
	if _, err := r.getRequired(name); err != nil {
		return 0, err
	}
	return r.getTimestamp(name)
}

// escapeBytes returns printable text, with the escapes of a Go string but for quotes.
func escapeBytes(raw string) string {
	quoted := strconv.Quote(raw)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// getBytes inverts escapeBytes for a parameter.
func (r *request) getBytes(name string) (string, error) {
	var raw []byte
	for text := r.parameters.Get(name); text != ""; {
		if text[0] != '\\' {
			raw, text = append(raw, text[0]), text[1:]
			continue
		}
		character, isRune, rest, err := strconv.UnquoteChar(text, '"')
		if err != nil {
			return "", newInvalidRequestError(`parameter %s has the invalid escape %.4q, expected one such as \x00 or \\`, name, text)
		}
		if text = rest; isRune {
			raw = append(raw, string(character)...)
		} else {
			raw = append(raw, byte(character))
		}
	}
	return string(raw), nil
}
