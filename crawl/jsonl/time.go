package jsonl

import (
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/crawl"
)

const (
	// A numeric fetch time lies between 1990, before the first crawl, and 2262, the end of
	// int64 nanoseconds. The ratio is under 1,000, so the magnitude determines the unit.
	minUnixSeconds = 631_152_000
	maxUnixSeconds = math.MaxInt64 / 1e9
	// maxUnixTimeBytes bounds the work of exact arithmetic. A float64 prints in 24 bytes.
	maxUnixTimeBytes = 64
)

// timeLayouts have the offsets of RFC 3339, of strftime, and of DuckDB and PostgreSQL.
var timeLayouts = []string{time.RFC3339, "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07"}

var timeZoneReplacer = strings.NewReplacer(" UTC", "Z", " +", "+", " -", "-")

// parseTimeText also accepts what RFC 3339 allows and time.Parse does not: lower-case
// letters, a space as separator, and a leap second. That becomes the last nanosecond of
// its day, which keeps its order among other times.
func parseTimeText(text string) (time.Time, error) {
	if fetchedAt, err := time.Parse(time.RFC3339, text); err == nil {
		return fetchedAt, nil
	}
	const secondIndex = len("2006-01-02T15:04:")
	canonicalText := timeZoneReplacer.Replace(strings.ToUpper(text))
	canonicalText = strings.Replace(canonicalText, " ", "T", 1)
	isLeapSecond := len(canonicalText) > secondIndex && strings.HasPrefix(canonicalText[secondIndex:], "60")
	if isLeapSecond {
		canonicalText = canonicalText[:secondIndex] + "59" + canonicalText[secondIndex+2:]
	}
	for _, layout := range timeLayouts {
		fetchedAt, err := time.Parse(layout, canonicalText)
		if err == nil && !isLeapSecond {
			return fetchedAt, nil
		} else if err == nil && fetchedAt.UTC().Format(time.TimeOnly) == "23:59:59" {
			return fetchedAt.Truncate(time.Second).Add(time.Second - time.Nanosecond), nil
		}
	}
	if _, err := time.Parse(time.RFC3339, canonicalText+"Z"); err == nil {
		return time.Time{}, crawl.NewRejection(crawl.ReasonInvalidTime, "fetched_at %.60q has no time zone; append Z if it is in UTC", text)
	}
	return time.Time{}, crawl.NewRejection(crawl.ReasonInvalidTime,
		"fetched_at %.60q is not an RFC 3339 time with a time zone, such as 2027-01-01T00:00:00Z", text)
}

// parseUnixTime parses a JSON number of seconds, milliseconds, microseconds or nanoseconds.
func parseUnixTime(number string) (time.Time, error) {
	// A number that overflows becomes an infinity, which is in no range.
	magnitude, _ := strconv.ParseFloat(number, 64)
	for unit := time.Second; unit > 0 && len(number) <= maxUnixTimeBytes; unit /= 1000 {
		if seconds := magnitude / float64(time.Second/unit); seconds >= minUnixSeconds && seconds < maxUnixSeconds {
			exact, _ := new(big.Rat).SetString(number)
			nanoseconds := new(big.Int).Mul(exact.Num(), big.NewInt(int64(unit)))
			return time.Unix(0, nanoseconds.Quo(nanoseconds, exact.Denom()).Int64()).UTC(), nil
		}
	}
	return time.Time{}, crawl.NewRejection(crawl.ReasonInvalidTime,
		"fetched_at %.60s is not a Unix time after 1990 in seconds, milliseconds, microseconds or nanoseconds; write it as in 2027-01-01T00:00:00Z", number)
}
