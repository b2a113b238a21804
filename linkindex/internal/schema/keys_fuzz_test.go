package schema

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

func FuzzInlinkKeys(f *testing.F) {
	f.Add("https://www.example.com/a/b", "/a/c?d", "http://[::1]:81/")
	f.Fuzz(func(t *testing.T, rawSource, firstReference, secondReference string) {
		source, err := urlnorm.Normalize(rawSource)
		if err != nil {
			return
		}
		// Both keep state from one row to the next.
		var writer InlinkWriter
		var decoder InlinkDecoder
		for _, reference := range []string{firstReference, secondReference, firstReference} {
			target, err := urlnorm.NewBase(source, nil).Resolve(reference)
			if err != nil || target == source {
				continue
			}
			linkKey, _ := requireWrittenKeys(t, &writer, source, target)
			link, err := decoder.DecodeLink(linkKey, client.Write{IsDelete: true})
			require.NoError(t, err)
			require.Equal(t, Inlink{Target: target, Source: source}, link)
		}
	})
}

func FuzzDecodeRow(f *testing.F) {
	f.Add("com.example/s/a\x00\x05b")
	f.Add(EncodeMemberKey("hash\x00", "https://example.com/"))
	f.Fuzz(func(t *testing.T, row string) {
		if url, ok := DecodeURLKey(row); ok {
			require.Equal(t, row, EncodeURLKey(url))
		}
		if contentHash, url, ok := decodeMemberKey(row); ok {
			require.Equal(t, row, EncodeMemberKey(contentHash, url))
		}
		if link, err := new(InlinkDecoder).DecodeLink(client.Key{Row: row, Column: ValueColumn}, client.Write{IsDelete: true}); err == nil {
			linkKey, _ := requireWrittenKeys(t, new(InlinkWriter), link.Source, link.Target)
			require.Equal(t, row, linkKey.Row)
		}
	})
}
