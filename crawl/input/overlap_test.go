package input

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatDatedFetches is formatFetches for words that may end in "@" and the second of their date.
func formatDatedFetches(t *testing.T, description string) (records []string) {
	t.Helper()
	for word := range strings.FieldsSeq(description) {
		fetch, secondText, _ := strings.Cut(word, "@")
		second, err := strconv.Atoi(cmp.Or(secondText, "0"))
		require.NoError(t, err)
		records = append(records, strings.Replace(formatFetches([]string{fetch})[0], "T00:00:00", fmt.Sprintf("T00:%02d:%02d", second/60, second%60), 1))
	}
	return records
}

func TestResponseThatMayAnswerOverlappingPOSTIsNotCommitted(t *testing.T) {
	for description, expected := range map[string]string{
		"POST/a POST/a -/a POST/a@1 -/a@1 -/a@3":                           "non_get non_get ambiguous",
		"GET/a POST/a -/a GET/a@1 -/a@1 -/a@3":                             "ambiguous ambiguous ambiguous",
		"GET/a GET/a -/a POST/a@1 -/a@1 GET/a@2 -/a@2 -/a@3":               "ambiguous ambiguous ambiguous ambiguous",
		"GET/b -/b POST/a GET/a@65 -/a@65 -/a@70":                          "live ambiguous ambiguous",
		"GET/b -/b GET/b GET/a -/a POST/a":                                 "live ambiguous",
		"POST/a GET/a -/a GET/a@40 -/a@40 GET/a@80 -/a@80 GET/a@81 -/a@81": "ambiguous ambiguous ambiguous ambiguous",
		"POST/a -/a GET/a@1 -/a@1":                                         "non_get live",
	} {
		records := formatDatedFetches(t, description)
		require.Equal(t, expected, formatOutcomes(readWithPauses(t, records...)), description)
	}
}

func TestDistantGETDoesNotHidePOSTBeforeResponse(t *testing.T) {
	records := formatDatedFetches(t, "-/a POST/b -/b GET/a -/a GET/a -/a POST/a -/a")
	outcomes := formatOutcomes(readWithPauses(t, records...))
	require.Equal(t, "missing non_get ambiguous ambiguous missing", outcomes)
}

// In each description the response for /a answers a GET if the POST has failed, and may
// also answer that POST.
func TestOverlappingFetchesWithoutIDsThatResemblePlainPairs(t *testing.T) {
	for description, expected := range map[string]string{
		"-/a GET/a POST/a":                  "ambiguous",
		"GET/b -/b GET/a -/a POST/a":        "live ambiguous",
		"-/a@1 GET/a@1 -/b@30 GET/b POST/a": "ambiguous live",
		// The minute starts at the arrival of a slow fetch, not at its date.
		"-/b@70 GET/b@70 -/a GET/a -/c@75 GET/c@75 POST/a": "live ambiguous live",
	} {
		records := formatDatedFetches(t, description)
		require.Equal(t, expected, formatOutcomes(readWithPauses(t, records...)), description)
	}
}

func TestOverlapAfterRotationHasBytesOfPlainPairs(t *testing.T) {
	// The first GET is answered during the POST, and the second GET fails.
	rotated := formatDatedFetches(t, "GET/a POST/a -/a GET/a -/a")[1:]
	require.Equal(t, formatDatedFetches(t, "POST/a -/a GET/a -/a"), rotated)
	require.Equal(t, "ambiguous ambiguous", formatOutcomes(readWithPauses(t, rotated...)))
}
