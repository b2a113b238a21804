package urlnorm

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/internal/corpus"
)

// readVectors decodes a web-platform-tests file, whose string items are comments.
func readVectors[Vector any](t *testing.T, relativePath string) []Vector {
	t.Helper()
	var items []json.RawMessage
	require.NoError(t, json.Unmarshal(corpus.ReadFile(t, relativePath), &items))
	var vectors []Vector
	for _, item := range items {
		if item[0] == '{' {
			var vector Vector
			require.NoError(t, json.Unmarshal(item, &vector))
			vectors = append(vectors, vector)
		}
	}
	return vectors
}

func TestWebPlatformURLVectors(t *testing.T) {
	type vector struct {
		Input, Base, Href, Protocol, Hostname, Port, Pathname string
		Failure                                               bool
	}
	vectors := readVectors[vector](t, "vectors/urltestdata.json")
	require.Len(t, vectors, 891)
	mismatches := map[string]string{}
	checkedCount := 0
	for _, vector := range vectors {
		base := &Base{}
		if vector.Base != "" {
			baseURL, err := Normalize(vector.Base)
			if err != nil {
				continue // A page always has an http or https URL.
			}
			base = NewBase(baseURL, nil)
		}
		expected := ""
		host := strings.TrimSuffix(vector.Hostname, ".")
		if (vector.Protocol == "http:" || vector.Protocol == "https:") && validateHost(host) == nil {
			pathAndQuery := vector.Pathname
			withoutFragment, _, _ := strings.Cut(vector.Href, "#")
			if _, query, hasQuery := strings.Cut(withoutFragment, "?"); hasQuery {
				pathAndQuery += "?" + query
			}
			expected = vector.Protocol + "//" + strings.TrimSuffix(host+":"+vector.Port, ":") +
				string(appendNormalEscapes(nil, pathAndQuery))
		}
		checkedCount++
		if actual, _ := base.Resolve(vector.Input); actual != expected {
			mismatches[vector.Input] = "expected " + expected + ", actual " + actual
		}
	}
	t.Logf("checked %d vectors", checkedCount)
	require.Empty(t, mismatches)
}

func TestWebPlatformHostVectors(t *testing.T) {
	vectors := readVectors[struct{ Input, Output string }](t, "vectors/toascii.json")
	require.Len(t, vectors, 87)
	mismatches := map[string]string{}
	for _, vector := range vectors {
		expected := ""
		if host := strings.TrimSuffix(vector.Output, "."); validateHost(host) == nil {
			expected = "https://" + host + "/x"
		}
		if actual, _ := Normalize("https://" + vector.Input + "/x"); actual != expected {
			mismatches[vector.Input] = "expected " + expected + ", actual " + actual
		}
	}
	require.Empty(t, mismatches)
}
