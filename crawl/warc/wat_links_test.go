package warc

import (
	"testing"

	"github.com/go-faster/jx"
	"github.com/stretchr/testify/require"
)

func TestFirstLinkFieldOfAnyCaseCounts(t *testing.T) {
	var links []watLink
	require.NoError(t, visitLinks([]byte(`[{"URL":"a","url":"b"}]`), func(link watLink) { links = append(links, link) }))
	require.Equal(t, []watLink{{url: "a"}}, links)
}

// FuzzVisitLinks compares visitLinks with the complete decoder.
func FuzzVisitLinks(f *testing.F) {
	for _, list := range []string{
		` [ { "path" : "A@/href", "url":"\/a\u00e9", "x":[{"url":"b"}], "text":1 ,"alt":"", "\u0072el":"ugc"}, {} ]`,
		`[{"url":"a","url":"b","text":",:}]"}]`, `[]`, `[{},1]`, `[[]]`, `{}`, `"[]"`,
	} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, text string) {
		list, err := jx.DecodeStr(text).Raw()
		if err != nil {
			return
		}
		var expected, actual []watLink
		expectedError := visitObjects([]byte(list), func(fields header) {
			var link watLink
			for _, entry := range fields {
				link.setField(entry.name, entry.value)
			}
			expected = append(expected, link)
		})
		err = visitLinks(list, func(link watLink) { actual = append(actual, link) })
		if require.Equal(t, expectedError == nil, err == nil); err == nil {
			require.Equal(t, expected, actual)
		}
	})
}
