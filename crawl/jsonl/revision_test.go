package jsonl

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
)

func TestRevisionsThatJQHasRoundedAreRejectedOrKeepTheirOrder(t *testing.T) {
	// jq 1.6 prints this value for both 1767225600000000001 and 1767225600000000002.
	const rounded = linePrefix + `"links":[],"revision":1767225600000000000,`
	older, _, olderError := ParseLine([]byte(rounded+`"content_hash":"f0"}`), now)
	newer, _, newerError := ParseLine([]byte(rounded+`"content_hash":"0f"}`), now)
	knownbug.ExpectFailure(t, "jq-rounds-revision", func(t require.TestingT) {
		if olderError == nil && newerError == nil {
			require.Less(t, older.Revision, newer.Revision)
		}
	})
}
