// Package jsonl reads and writes page changes as JSON Lines. docs/reference/input.md
// describes the format.
//
// # Further accepted forms
//
//   - In fetched_at: a space for "T", the zone "UTC", and offsets such as +01 and +0100. A leap
//     second is the last nanosecond of its day. A number must be after 1990, and its magnitude
//     gives its unit.
//   - In a link: rel as one space-separated string, Scrapy's "text" for anchor, and its
//     "nofollow":true.
//   - "links":[] beside deleted, redirect_to or html counts as absent, as pages.parquet has it.
//   - From pandas: 1, 1.0, 0 or 0.0 for a boolean, and 2.0 for a revision below 2^53.
//   - From Python's json: NaN as a top-level value counts as absent.
//   - From Polars and Spark: a link object or a rel list that is encoded as a string.
//   - A metadata value other than a string or false becomes its JSON text.
//
// An invalid declared_canonical_url is ignored. So are content_hash, declared_canonical_url,
// noindex and metadata of a redirect or deletion, and the revision of a not-modified record.
//
// # Fields against a loss of precision
//
//   - fetched_at_remainder_ns, last_seen_at_remainder_ns and revoked_through_remainder_ns are -999 to
//     999. Each is added to its time if that is a whole microsecond.
//   - revision_digits and revoked_revision_digits are decimal strings. Each replaces its number if
//     that is absent. The line is rejected if the number is the string's value rounded to a float64.
//
// # Rejected forms
//
//   - A link object without url, or a known top-level field that occurs twice.
//   - A number as content_hash, or a whole number in floating point as metadata, since digits may
//     be lost.
//   - declared_canonical_url, noindex or metadata beside not_modified.
//   - A time without a zone, which pandas writes with engine="pyarrow" and date_format="iso".
package jsonl
