package pairing

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/warc"
)

var startTime = time.Date(2026, 1, 2, 3, 9, 58, 0, time.UTC)

// parseExchanges takes records that commas separate. Each is GET, POST, warcinfo, revisit, damage or "-" for
// a response, and optionally "=ID", ">CONCURRENT_ID", "^WARCINFO_ID", "/PATH" and "@DURATION" since startTime.
func parseExchanges(t *testing.T, description string) (exchanges []*warc.Exchange) {
	t.Helper()
	for record := range strings.SplitSeq(description, ",") {
		words := strings.Fields(record)
		exchange := map[string]warc.Exchange{
			"GET": {Role: warc.RoleRequest, Request: warc.RequestPage}, "POST": {Role: warc.RoleRequest, Request: warc.RequestNonGET},
			"warcinfo": {Role: warc.RoleWarcinfo}, "-": {Role: warc.RoleResponse, ChangesPage: true},
			"damage":  {Role: warc.RoleDamagedRequest},
			"revisit": {Role: warc.RoleResponse, ChangesPage: true, IsRevisit: true},
		}[words[0]]
		exchange.TargetURI, exchange.Date = "/", startTime.Format(time.RFC3339)
		for _, word := range words[1:] {
			switch word[0] {
			case '=':
				exchange.RecordID = word[1:]
			case '>':
				exchange.ConcurrentIDs = append(exchange.ConcurrentIDs, word[1:])
			case '^':
				exchange.WarcinfoID = word[1:]
			case '/':
				exchange.TargetURI = word
			default:
				elapsed, err := time.ParseDuration(word[1:])
				require.NoError(t, err)
				exchange.Date = startTime.Add(elapsed).Format(time.RFC3339Nano)
			}
		}
		exchanges = append(exchanges, &exchange)
	}
	return exchanges
}

// classifyResponses returns the outcome of each response, whose item holds responseBytes.
func classifyResponses(t *testing.T, description string, responseBytes int, assumesGET bool) (outcomes []string) {
	t.Helper()
	index := NewIndex(nil)
	defer index.Close()
	window := Window[*warc.Exchange]{VisitUnlinked: index.AddUnlinked}
	exchanges := parseExchanges(t, description)
	var popped []*warc.Exchange
	for _, exchange := range exchanges {
		window.PushItem(exchange, map[warc.Role]int{warc.RoleResponse: responseBytes}[exchange.Role], exchange, true)
		popped = slices.AppendSeq(popped, window.PopItems())
	}
	window.FinishStream()
	require.Equal(t, exchanges, slices.AppendSeq(popped, window.PopItems()))
	for _, exchange := range exchanges {
		if exchange.Role == warc.RoleResponse {
			kinds, err := index.FindRequest(exchange, assumesGET)
			require.NoError(t, err)
			outcome, err := exchange.ClassifyResponse(cmp.Or(exchange.Request, kinds))
			if err != nil {
				require.ErrorContains(t, err, "--assume-get")
				outcome = strings.TrimPrefix(crawl.GetReason(err), "request_")
			}
			outcomes = append(outcomes, cmp.Or(outcome, "live"))
		}
	}
	return outcomes
}

func TestPairing(t *testing.T) {
	for name, testCase := range map[string]struct{ records, expected string }{
		"request first":               {"POST =a, - >a, GET =c, - >c", "non_get live"},
		"response first":              {"- =a, POST >a, - =c, GET >c", "non_get live"},
		"interleaved":                 {"- =a, - =b, POST >a, GET >b", "non_get live"},
		"mutual IDs":                  {"- =a >b, POST =b >a @1s", "non_get"},
		"linked records, two URIs":    {"POST =a /a, - >a /b, - =c /c, GET >c /d", "non_get live"},
		"two responses to a request":  {"POST =a, - =b >a, - =c >a, GET >d >e, - =d, - =e", "non_get non_get live live"},
		"unanswered request":          {"POST =a >x, - =b, GET >b", "live"},
		"request names absent ID":     {"GET >x, - =b @1s, GET >b @1s, - =d @24h1s, POST >y @24h", "live ambiguous"},
		"response names absent ID":    {"GET =a, - >x @1s", "missing"},
		"revisit has a later date":    {"revisit @1s, GET >x, revisit @6s, POST >y @5s", "live non_get"},
		"revisit follows its request": {"GET >x, revisit, POST >x @5s, - @5s", "live non_get"},
		"both name a third record":    {"GET >x, - >x, - >y /b, POST >y /b", "live non_get"},
		"third record, two dates":     {"GET >x, - >x @1s, POST >y /b, - >y /b @1s", "live ambiguous"},
		"third record is a request":   {"GET =x, - >x, POST >x /b, - >x /b", "live non_get"},
		"other file ends in damage":   {"- =a, GET >a, damage, warcinfo, - /b", "live missing"},
		"other file starts with it":   {"damage, - =a, GET >a, warcinfo, - /b", "live missing"},
		"damage between pairs":        {"- =a, GET >a, damage, - /c, - =b, GET >b, warcinfo, - /b", "live missing live live"},
		"lost request shifts dates":   {"- @1s, damage, - @2s, POST @1s, - @3s, GET @2s", "missing missing missing"},
		"lost request is the POST":    {"- @2s, damage, - @3s, GET @2s", "missing missing"},
		"later crawl has no requests": {"GET, -, POST @1h, - @1h, warcinfo, - @9h", "live non_get live"},
		"unanswered POST":             {"POST, warcinfo, - @9000h, - /b", "ambiguous live"},
		"linked GET is no candidate":  {"- =a, GET >a, - =b", "live missing"},
		"one ID for all responses":    {"- =a, GET >a, - =a, POST >a", "live non_get"},
		"overlapping duplicate IDs":   {"- =a, - =a, GET >a, POST >a", "ambiguous ambiguous"},
		"no IDs, only GETs":           {"GET, GET, - @1s, GET @2s, - @70s", "live live"},
		"no IDs, later POST":          {"-, GET, - @1s, POST @1s", "live non_get"},
		"no IDs, earlier POST":        {"POST, -, GET @3s, - @3s", "non_get live"},
		"no IDs, separate crawls":     {"POST, -, GET @1h, - @1h, POST @2h, - @2h", "non_get live non_get"},
		"no IDs, request is late":     {"-, GET, - @1s, POST @2s", "ambiguous ambiguous"},
		"no IDs, too few requests":    {"-, GET, -", "missing missing"},
		"dates in microseconds":       {"POST @7us, - @7us, GET @9us, - @9us, POST @8us, - @8us", "non_get live non_get"},
		"requests for some responses": {"GET /x, - /a, - =b, GET >b, - /c, - /d", "live live live live"},
		"file starts inside a pair":   {"- /a, GET >b, - =b, - /c", "missing live live"},
		"file ends inside a pair":     {"- /a, - =b, GET >b, - /c", "live live missing"},
		"interleaved file ends":       {"- =a, - =b, GET >a, - =c", "live missing missing"},
		"no requests":                 {"- >x, -", "live live"},
		"concatenated files":          {"- >x /a, warcinfo, GET =b, - >b, - >z /c, warcinfo, - >y /d", "live live missing live"},
		"appended extract":            {"warcinfo =w, GET =a, - >a ^w, - >x ^v /b, - >y ^w /c", "live live missing"},
		"file without its warcinfo":   {"- =a ^w, GET >a, - =b ^w", "live missing"},
		"rotation inside a pair":      {"POST =a, warcinfo, - >a", "non_get"},
	} {
		require.Equal(t, strings.Fields(testCase.expected), classifyResponses(t, testCase.records, 0, false), name)
	}
}

func TestAssumedGETYieldsToRecordedMethod(t *testing.T) {
	for records, expected := range map[string]string{
		"- =a, POST >a, - =b":                     "non_get live",
		"GET, -, POST @1s, - @1s, GET @2s, - @2s": "live non_get live",
		"POST, -, POST @1s":                       "non_get", "POST, - @1s": "live", "GET, POST, -": "live",
	} {
		require.Equal(t, strings.Fields(expected), classifyResponses(t, records, 0, true), records)
	}
}

// A file asks for its linked responses while a pipe still adds records.
func TestLinkedResponseLeavesIndexOpenForLaterRequests(t *testing.T) {
	index := NewIndex(nil)
	defer index.Close()
	exchanges := parseExchanges(t, "GET =a, - >a, POST /b, - /b")
	for _, pair := range [][]*warc.Exchange{exchanges[:2], exchanges[2:]} {
		index.AddUnlinked(pair[0])
		index.AddUnlinked(pair[1])
		kinds, err := index.FindRequest(pair[1], false)
		require.NoError(t, err)
		require.Equal(t, pair[0].Request, kinds)
	}
}

// Fetches overlap and fail, and each is written in either order. A response that fills the window
// is linked through the Index.
func TestRandomCrawlCommitsOnlyResponsesToGET(t *testing.T) {
	type record struct {
		second              int
		description, method string
	}
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 3000 {
		var records []record
		hasIDs := trial%2 == 0
		for fetch := range 2 + random.IntN(6) {
			method, path, startSecond := []string{"GET", "POST"}[random.IntN(2)], random.IntN(2), random.IntN(5)
			endSecond := startSecond + random.IntN(3)
			drawSecond := func() int { return []int{startSecond, endSecond}[random.IntN(2)] }
			request := fmt.Sprintf("%s /%d @%ds", method, path, startSecond)
			if hasIDs {
				request += fmt.Sprint(" >", fetch)
			}
			records = append(records, record{second: drawSecond(), description: request})
			if random.IntN(6) > 0 {
				records = append(records, record{endSecond, fmt.Sprintf("- =%d /%d @%ds", fetch, path, drawSecond()), method})
			}
		}
		random.Shuffle(len(records), func(left, right int) { records[left], records[right] = records[right], records[left] })
		slices.SortStableFunc(records, func(left, right record) int { return left.second - right.second })
		var descriptions []string
		for _, written := range records {
			descriptions = append(descriptions, written.description)
		}
		outcomes := classifyResponses(t, strings.Join(descriptions, ","), random.IntN(2)*2*windowBytes, false)
		for index, response := range slices.DeleteFunc(records, func(written record) bool { return written.method == "" }) {
			if hasIDs || outcomes[index] != "ambiguous" {
				require.Equal(t, map[string]string{"GET": "live", "POST": "non_get"}[response.method], outcomes[index], "response %d of %q", index, descriptions)
			}
		}
	}
}

func TestPairingWindowIsBounded(t *testing.T) {
	for itemBytes, expectedHeldCount := range map[int]int{0: WindowRecordCount, windowBytes / 4: 3, 2 * windowBytes: 1} {
		var window Window[int]
		for index := range 2 * expectedHeldCount {
			window.PushItem(index, itemBytes, &warc.Exchange{RecordID: fmt.Sprint(index)}, true)
			require.Equal(t, index >= expectedHeldCount, len(slices.Collect(window.PopItems())) == 1)
		}
		require.LessOrEqual(t, max(len(window.entries), len(window.slotByKey)), expectedHeldCount)
	}
}
