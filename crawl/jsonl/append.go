package jsonl

import (
	"time"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
)

// AppendLine appends change to buffer as one line, newline included, with links
// as objects. ParseLine returns the same change for that line, with FetchedAt in
// UTC. change must be in canonical form.
func AppendLine(buffer []byte, change *crawl.Change) []byte {
	buffer = appendString(append(buffer, `{"url":`...), change.URL)
	buffer = change.FetchedAt.UTC().AppendFormat(append(buffer, `,"fetched_at":"`...), time.RFC3339Nano)
	buffer = append(buffer, '"')
	switch change.Kind {
	case crawl.KindDeleted:
		buffer = append(buffer, `,"deleted":true`...)
	case crawl.KindRedirect:
		buffer = appendString(append(buffer, `,"redirect_to":`...), change.RedirectTo)
	case crawl.KindLive:
		if change.ContentHash != "" {
			buffer = appendString(append(buffer, `,"content_hash":`...), change.ContentHash)
		}
		buffer = appendLinks(append(buffer, `,"links":`...), change.Links)
		if change.Truncated {
			buffer = append(buffer, `,"truncated":true`...)
		}
	}
	return append(buffer, "}\n"...)
}

func appendLinks(buffer []byte, links []crawl.Link) []byte {
	buffer = append(buffer, '[')
	for index, link := range links {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendString(append(buffer, `{"url":`...), link.URL)
		buffer = appendString(append(buffer, `,"anchor":`...), link.Anchor)
		buffer = append(buffer, `,"rel":[`...)
		for nameIndex, name := range link.Rel.ListNames() {
			if nameIndex > 0 {
				buffer = append(buffer, ',')
			}
			buffer = appendString(buffer, name)
		}
		buffer = append(buffer, "]}"...)
	}
	return append(buffer, ']')
}

func appendString(buffer []byte, value string) []byte {
	writer := jx.Writer{Buf: buffer}
	writer.Str(value)
	return writer.Buf
}
