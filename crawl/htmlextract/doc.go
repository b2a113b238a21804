// Package htmlextract finds the links and the content hash of an HTML page.
//
// It runs on a tokenizer, so its memory does not grow with the number of elements. Only a page with
// an HTML tag inside SVG or MathML is parsed again, into the tree of golang.org/x/net/html.
// docs/reference/input.md states the main rules.
//
// # Details
//
//   - Links in noscript, template and svg count. A refresh in noscript or template does not.
//   - A page that is served as XHTML, and is not well-formed, has the scripts and styles of HTML.
//   - The first base element with an href applies to earlier links too. If that href does not
//     parse, the page's URL is the base.
//   - An "a" without an end tag ends at the next link or with its enclosing block.
//   - The first valid refresh decides. It is a redirect if it has no delay and an http(s) target.
//   - Commas, semicolons or spaces separate robots directives, and "none" means nofollow and
//     noindex.
//   - A meta element names the charset only in the first 64 KiB. In a link, the path is escaped in
//     UTF-8 and the query in the page's charset.
package htmlextract
