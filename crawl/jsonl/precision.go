package jsonl

import (
	"math"
	"strconv"
	"time"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
)

// Data tools cut times to microseconds, and round integers to float64. Either can change which version
// of a page wins. So an exported line repeats the digits at risk, in fields that those tools preserve.

const (
	remainderSuffix = "_remainder_ns"
	digitsSuffix    = "_digits"
	// maxExactInteger is the greatest magnitude to which no other integer rounds as a float64.
	maxExactInteger = 1<<53 - 1
)

func writePrecisionFields(writer *jx.Writer, change *crawl.Change) {
	writeRemainder(writer, "fetched_at", change.FetchedAt)
	writeRemainder(writer, "last_seen_at", change.LastSeenAt)
	writeRemainder(writer, "revoked_through", change.Revocation.FetchedAt)
	writeDigits(writer, "revision", change.Revision)
	writeDigits(writer, "revoked_revision", change.Revocation.Revision)
}

func writeRemainder(writer *jx.Writer, fieldName string, value time.Time) {
	if remainder := value.Nanosecond() % int(time.Microsecond); remainder != 0 {
		writer.RawStr(`,"` + fieldName + remainderSuffix + `":`)
		writer.Int(remainder)
	}
}

func writeDigits(writer *jx.Writer, fieldName string, value int64) {
	if value > maxExactInteger || value < -maxExactInteger {
		writeStringAfter(writer, `,"`+fieldName+digitsSuffix+`":`, strconv.FormatInt(value, 10))
	}
}

func (p *Parser) decodeRemainder(fieldName string, valueType jx.Type) (time.Duration, error) {
	value, err := p.decodeInteger(fieldName+remainderSuffix, valueType)
	remainder := time.Duration(value)
	if err == nil && remainder.Abs() >= time.Microsecond {
		err = crawl.NewRejection(crawl.ReasonInvalidField, "field %q is %d, expected -999 to 999", fieldName+remainderSuffix, value)
	}
	return remainder, err
}

// decodeDigits also accepts a number, into which pandas converts a string of digits.
func (p *Parser) decodeDigits(fieldName string, valueType jx.Type) (int64, error) {
	if fieldName += digitsSuffix; valueType == jx.Number {
		return p.decodeInteger(fieldName, valueType)
	}
	digits, err := p.decodeString(fieldName)
	if err != nil {
		return 0, err
	}
	value, err := strconv.ParseInt(digits, 10, 64)
	if err != nil {
		return 0, crawl.NewRejection(crawl.ReasonInvalidField, "field %q is %.40q, expected a 64-bit decimal integer", fieldName, digits)
	}
	return value, nil
}

// revisionValue has a revision field and its counterpart with digitsSuffix. An absent field is zero.
type revisionValue struct{ number, digits int64 }

// resolveRevision rejects a number that is the rounded form of the digits. It cannot use the digits
// instead, since a program may have incremented the number to that value.
func (v revisionValue) resolveRevision(fieldName string, hasNumber bool) (int64, error) {
	if !hasNumber {
		return v.digits, nil
	}
	if v.number != v.digits && math.Abs(float64(v.digits)) > maxExactInteger {
		// Tools print a float64 either with the fewest digits that identify it, or exactly.
		for _, precision := range []int{-1, 0} {
			if strconv.FormatFloat(float64(v.digits), 'f', precision, 64) == strconv.FormatInt(v.number, 10) {
				return 0, crawl.NewRejection(crawl.ReasonConflictingFields, "field %q is %d, which is %q, %d, rounded to floating point, as by jq 1.6; remove the field that is wrong",
					fieldName, v.number, fieldName+digitsSuffix, v.digits)
			}
		}
	}
	return v.number, nil
}
