// Package warc turns the records of WARC and WAT files into page changes.
//
// A Reader frames the records of a decompressed stream, sequentially. A
// Converter interprets them, concurrently. The Exchange of each result lets the caller skip
// the responses to methods other than GET. docs/reference/input.md states the main rules.
//
// # Responses
//
// WARC-Date may have any precision from a year to a nanosecond. Of several Content-Type values the
// last counts, and without one the body is sniffed. Links in the body of a redirect are ignored. A
// response for a path with a backslash or an escaped dot segment is skipped, since a server need
// not resolve it as normalization does. It can be the original of another URL's revisit, but not of
// a 304.
//
// # Bodies
//
// The body is the rest of the record. A declared coding that the stored body evidently lacks is
// ignored. Every member of a gzip body is read. It may lack its last trailer, or have other bytes
// after it, unless those are a member with one wrong magic byte.
//
// A fetch is incomplete if it has a WARC-Truncated other than "length", a cut HTTP header, chunks
// without the last one, a Content-Range that omits a part, a compressed body without a first byte,
// or a body shorter than its Content-Length. These short bodies count as complete: one that is
// stored decompressed, an empty one of a redirect, 404 or 410, and one that ends in "</html>" and
// lacks at most two bytes. Any other body that does not decode is rejected.
//
// # Requests
//
//   - X-Requested-With: XMLHttpRequest, X-PJAX, HX-Request, Turbo-Frame and X-Up-Target mark a
//     request for part of a page. Its response is non_html for another document, and script_request
//     for any other change.
//   - A Sec-Fetch-Mode other than "navigate" marks a script's request. Its response is non_html for
//     another document, and script_request for HTML that has no doctype and no html, head or body
//     tag (in WAT, no title).
//   - After a Range that starts past byte 0, as when wget retries a download, a 200 or 203 is an
//     incomplete_fetch unless its body has exactly its Content-Length.
//
// Package crawl/internal/pairing finds the request of a response.
//
// # Revisits
//
//   - A revisit whose HTTP header shows a redirect, 404, 410 or a type other than HTML counts as
//     that response.
//   - Any other revisit with its own header takes only a body: that of the record that it names by
//     ID, of any record with its payload digest, or of the only fetch with the URL and date that it names.
//   - A revisit with a 304 or no HTTP header takes the whole response that it names by ID, or by URL
//     and date. That must answer a GET, and not contradict the revisit's digest or ETag. An original
//     of another URL must be a page without Refresh, X-Robots-Tag or Link.
//   - A 304 confirms only a complete 200 or 203.
//   - A revisit with an empty original, whose own header announces a body or chunks, is an
//     incomplete_fetch.
//   - A binary payload keeps the type of its original. The revisit's own request applies to the
//     result.
//
// # WAT
//
// These rules apply as far as the envelope tells: its URL, date, method, lengths and charset.
// Character references that older files leave in URLs are decoded. A page's links are unknown if it
// has no HTML-Metadata, or is compressed or in UTF-16 and the generator found nothing. An envelope
// does not record nesting, so a refresh in noscript counts.
package warc
