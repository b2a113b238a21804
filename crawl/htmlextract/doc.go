// Package htmlextract finds the links and the content hash of an HTML page.
//
// It runs on a tokenizer and builds no tree, so its memory does not grow with
// the number of elements. docs/reference/input.md states the main rules.
//
// # Details
//
//   - Links in noscript, template and svg count. A refresh in noscript or template does not.
//   - The first base element with an href applies to earlier links too. If that href does not
//     parse, the page's URL is the base.
//   - An "a" without an end tag ends at the next link or with its enclosing block.
//   - The first valid refresh decides. It is a redirect if it has no delay and an http(s) target.
//   - Commas, semicolons or spaces separate robots directives, and "none" means nofollow and
//     noindex.
//   - A meta element names the charset only in the first 64 KiB. In a link, the path is escaped in
//     UTF-8 and the query in the page's charset.
//
// # Content hash
//
// The hash is the first 128 bits of the SHA-256 of the visible text in UTF-8, as 32 lower-case
// hexadecimal digits. CSS is not evaluated. The start and end tags of these elements count as
// whitespace:
//
//	address article aside blockquote br caption center dd details dialog div dl dt
//	fieldset figcaption figure footer form h1 to h6 header hr legend li main menu
//	nav ol option p pre section summary table td th tr ul
//
// Text of fewer than 128 bytes is followed by a zero byte and the SHA-256 of the page's resources,
// if it has any. Those are, in document order, the text of title and script, and the src, data-src
// and data attributes of img, script, iframe, frame, embed, object, video, audio and source. Each
// that is not empty is taken unresolved, with its whitespace collapsed, and followed by a zero
// byte.
package htmlextract
