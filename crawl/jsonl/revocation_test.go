package jsonl

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func TestRevocationsOrderLinesAndSurviveARoundTrip(t *testing.T) {
	const first, second, third = `"2020-01-01T00:00:00Z"`, `"2020-01-02T00:00:00Z"`, `"2020-01-03T00:00:00Z"`
	formatLine := func(fields string) string {
		return `{"url":"https://example.com/","fetched_at":` + fields + "}\n"
	}
	var previous crawl.Change
	for _, fields := range []string{
		first + `,"links":[]`,
		first + `,"revoked_through":` + first + `,"deleted":true,"deletion_reason":"reverted"`,
		second + `,"links":[]`,
		first + `,"revoked_through":` + second + `,"links":[]`,
		first + `,"revoked_through":` + second + `,"revert_generation":1,"deleted":true`,
		second + `,"revision":1,"links":[]`,
		first + `,"revoked_through":` + second + `,"revoked_revision":1,"deleted":true`,
		third + `,"deleted":true`,
	} {
		change, _, err := ParseLine([]byte(formatLine(fields)), time.Now())
		require.NoError(t, err)
		require.Equal(t, formatLine(fields), string(AppendLine(nil, &change)))
		require.Positive(t, crawl.CompareVersions(&change, &previous), fields)
		previous = change
	}
	for fields, expected := range map[string]string{
		second + `,"revoked_through":` + first + `,"links":[]`:                        "precede those of the page",
		first + `,"revoked_through":"2200-01-01T00:00:00Z","links":[]`:                "follows the rules",
		first + `,"revoked_through":` + second + `,"not_modified":true`:               "cannot revoke",
		first + `,"revoked_through":` + second + `,"revert_generation":-1,"links":[]`: "generation is -1",
	} {
		_, _, err := ParseLine([]byte(formatLine(fields)), time.Now())
		require.ErrorContains(t, err, expected)
	}
}
