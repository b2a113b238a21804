package jsonl

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func TestDeclarations(t *testing.T) {
	const prefix = `{"url":"http://a.com/","fetched_at":"2020-01-01T00:00:00Z",`
	const html = `"html":"<link rel=canonical href=/h><meta name=robots content=noindex>"`
	longestMetadata := strings.Repeat("m", crawl.MaxMetadataBytes)
	for _, test := range []struct{ fields, expected string }{
		{html, `"declared_canonical_url":"http://a.com/h","noindex":true,"links":[]`},
		{html + `,"declared_canonical_url":"/f"`, `"declared_canonical_url":"http://a.com/f","noindex":true,"links":[]`},
		{`"links":[],"declared_canonical_url":"ftp://a.com/","noindex":false,"metadata":null`, `"links":[]`},
		{`"links":[],"metadata": {"a": [1]}`, `"metadata":"{\"a\": [1]}","links":[]`},
		{`"deleted":true,"noindex":true,"metadata":"m"`, `"deleted":true`},
		{`"links":[],"metadata":"` + longestMetadata + `"`, `"metadata":"` + longestMetadata + `","links":[]`},
		{`"links":[],"metadata":"m` + longestMetadata + `"`, crawl.ReasonMetadataTooLong},
		{`"links":[],"html":false,"redirect_to":false,"content_hash":false,"declared_canonical_url":false,"last_seen_at":false,"metadata":false`, `"links":[]`},
		{`"links":false,"deleted":true`, `"deleted":true`},
		{`"links":[{"url":"/a","anchor":false,"rel":false,"text":false}]`, `"links":[{"url":"http://a.com/a","anchor":"","rel":[]}]`},
		{`"not_modified":true,"metadata":"m"`, crawl.ReasonConflictingFields},
		{`"not_modified":true,"noindex":true`, crawl.ReasonConflictingFields},
		{`"not_modified":true,"declared_canonical_url":"/c"`, crawl.ReasonConflictingFields},
		{`"not_modified":true,"metadata":null,"noindex":0,"declared_canonical_url":"","content_hash":"h"`, `"not_modified":true`},
		{`"links":false`, crawl.ReasonMissingField},
		{`"links":[],"metadata":7`, `"metadata":"7","links":[]`},
		{`"links":[],"metadata":1e-05`, `"metadata":"1e-05","links":[]`},
		{`"links":[],"metadata":"7.0"`, `"metadata":"7.0","links":[]`},
		{`"links":[],"metadata":1.2345e2`, `"metadata":"1.2345e2","links":[]`},
		{`"links":[],"metadata":1.23e2`, crawl.ReasonInvalidField},
		{`"links":[],"metadata":7.0`, crawl.ReasonInvalidField},
		{`"links":[],"metadata":1.234567890e+19`, crawl.ReasonInvalidField},
		{`"links":[],"noindex":"yes"`, crawl.ReasonInvalidField},
		{`"links":[],"revision":-9223372036854775808`, `"revision":-9223372036854775808,"links":[]`},
		{`"links":[],"revision":2.0`, `"revision":2,"links":[]`},
		{`"links":[],"revision":0,"deletion_reason":"other"`, `"links":[]`},
		{`"not_modified":true,"revision":1`, `"not_modified":true`},
		{`"links":[],"revision":1.5`, crawl.ReasonInvalidField},
		{`"links":[],"revision":"1"`, crawl.ReasonInvalidField},
		{`"links":[],"revision":9007199254740993.0`, crawl.ReasonInvalidField},
		{`"links":[],"revision":9223372036854775808`, crawl.ReasonInvalidField},
		{`"deleted":true,"deletion_reason":"expired"`, `"deleted":true,"deletion_reason":"expired"`},
		{`"deleted":true,"deletion_reason":""`, `"deleted":true`},
		{`"deleted":true,"deletion_reason":"other"`, crawl.ReasonInvalidField},
	} {
		change, _, err := ParseLine([]byte(prefix+test.fields+"}"), time.Now())
		actual := crawl.GetReason(err)
		if err == nil {
			actual = strings.TrimSuffix(strings.TrimPrefix(string(AppendLine(nil, &change)), prefix), "}\n")
		}
		require.Equal(t, test.expected, actual, test.fields)
	}
}

func TestNotModifiedRecordHasTheLaterOfItsTimes(t *testing.T) {
	for lastSeenYear, expectedYear := range map[string]int{"2019": 2020, "2021": 2021} {
		line := `{"url":"http://a.com/","fetched_at":"2020-01-01T00:00:00Z","not_modified":true,"last_seen_at":"` + lastSeenYear + `-01-01T00:00:00Z"}`
		change, _, err := ParseLine([]byte(line), time.Now())
		require.NoError(t, err)
		require.Equal(t, expectedYear, change.FetchedAt.Year())
	}
}
