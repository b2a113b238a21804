package input

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/warc"
	"github.com/cutwater/cutwater/test/knownbug"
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

// readAsFile reads records as a file whose search for any request returns found.
func readAsFile(t *testing.T, records []string, found warc.RequestKind) (outcomes []string) {
	t.Helper()
	options := testOptions
	options.FindRequest = func(*warc.Exchange) (warc.RequestKind, error) { return found, nil }
	require.NoError(t, ReadRecords(t.Context(), strings.NewReader(strings.Join(records, "")), options, func(record Record) error {
		outcomes = append(outcomes, listResponseOutcomes([]Record{record})...)
		return nil
	}))
	return outcomes
}

func TestResponseThatMayAnswerOverlappingPOSTIsSkipped(t *testing.T) {
	for description, expected := range map[string]string{
		"POST/a POST/a -/a POST/a@1 -/a@1 -/a@3":                           "non_get non_get non_get",
		"GET/a POST/a -/a GET/a@1 -/a@1 -/a@3":                             "non_get non_get non_get",
		"GET/a GET/a -/a POST/a@1 -/a@1 GET/a@2 -/a@2 -/a@3":               "live non_get non_get non_get",
		"GET/b -/b POST/a GET/a@65 -/a@65 -/a@70":                          "live live non_get",
		"GET/b -/b GET/b GET/a -/a POST/a":                                 "live non_get",
		"POST/a GET/a -/a GET/a@40 -/a@40 GET/a@80 -/a@80 GET/a@81 -/a@81": "non_get non_get live live",
		"POST/a -/a GET/a@1 -/a@1":                                         "non_get live",
	} {
		records := formatDatedFetches(t, description)
		require.Equal(t, strings.Fields(expected), listResponseOutcomes(readWithPauses(t, records...)), description)
		require.Equal(t, strings.Fields(expected), readAsFile(t, records, warc.RequestUnrecorded), description)
	}
}

func TestDistantGETDoesNotHidePOSTBeforeResponse(t *testing.T) {
	records := formatDatedFetches(t, "-/a POST/b -/b GET/a -/a GET/a -/a POST/a -/a")
	require.Equal(t, []string{"live", "non_get", "live", "non_get", "non_get"}, readAsFile(t, records, warc.RequestPage))
}

// In each description the response for /a answers a GET if the POST has failed, and may
// also answer that POST.
func TestOverlappingFetchesWithoutIDsThatResemblePlainPairs(t *testing.T) {
	for description, expected := range map[string]string{
		"-/a GET/a POST/a":                  "non_get",
		"GET/b -/b GET/a -/a POST/a":        "live non_get",
		"-/a@1 GET/a@1 -/b@30 GET/b POST/a": "non_get live",
		// The minute starts at the arrival of a slow fetch, not at its date.
		"-/b@70 GET/b@70 -/a GET/a -/c@75 GET/c@75 POST/a": "live non_get live",
	} {
		records := formatDatedFetches(t, description)
		require.Equal(t, strings.Fields(expected), listResponseOutcomes(readWithPauses(t, records...)), description)
		require.Equal(t, strings.Fields(expected), readAsFile(t, records, warc.RequestUnrecorded), description)
	}
}

func TestOverlapAfterRotationHasBytesOfPlainPairs(t *testing.T) {
	// The first GET is answered during the POST, and the second GET fails.
	rotated := formatDatedFetches(t, "GET/a POST/a -/a GET/a -/a")[1:]
	require.Equal(t, formatDatedFetches(t, "POST/a -/a GET/a -/a"), rotated)
	outcomes := readAsFile(t, rotated, warc.RequestUnrecorded)
	knownbug.ExpectFailure(t, "overlap-without-ids-resembles-pairs", func(t require.TestingT) {
		require.Equal(t, []string{"non_get", "non_get"}, outcomes)
	})
}

func TestPairsWithoutIDsAreDeliveredOnceNoRequestCanFollow(t *testing.T) {
	// Each description maps to the number of responses that are delivered after each of its records.
	for description, expectedCounts := range map[string][]int{
		"-/a GET/a -/b@60 GET/b@60 -/c@61 GET/c@61 -/d@122": {0, 0, 0, 0, 1, 1, 3},
		"GET/a -/a GET/b -/b POST/c -/c GET/d@61 -/d@61":    {0, 0, 0, 0, 0, 0, 3, 3},
		"GET/a -/a GET/a@1 -/a@1 GET/a@2 -/a@2":             {0, 0, 1, 1, 2, 2},
		"GET/a -/a GET/b GET/b -/b GET/b@1 -/b@1 GET/c@62":  {0, 0, 0, 0, 0, 0, 0, 2},
		"GET/a -/a POST/b GET/c -/c GET/d@1 -/d@90":         {0, 0, 0, 0, 0, 0, 2},
	} {
		records := formatDatedFetches(t, description)
		synctest.Test(t, func(t *testing.T) {
			reader, writer := io.Pipe()
			defer writer.Close()
			responses := make(chan Record, len(records))
			go func() {
				reader.CloseWithError(ReadRecords(t.Context(), reader, testOptions, func(record Record) error {
					if record.SkipReason != warc.SkipRequest {
						responses <- record
					}
					return nil
				}))
			}()
			for index, record := range records {
				_, err := io.WriteString(writer, record)
				require.NoError(t, err)
				synctest.Wait()
				require.Len(t, responses, expectedCounts[index], "record %d of %s", index, description)
			}
		})
	}
}
