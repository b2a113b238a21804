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
	return appendChange(buffer, change, false)
}

// AppendExportedLine is AppendLine, except that every deletion states its reason, also the default one,
// and that further fields repeat the digits of times and revisions that data tools drop.
func AppendExportedLine(buffer []byte, change *crawl.Change) []byte {
	return appendChange(buffer, change, true)
}

func appendChange(buffer []byte, change *crawl.Change, isExported bool) []byte {
	writer := &jx.Writer{Buf: buffer}
	writeStringAfter(writer, `{"url":`, change.URL)
	writer.RawStr(`,"fetched_at":"`)
	writer.Buf = append(change.FetchedAt.UTC().AppendFormat(writer.Buf, time.RFC3339Nano), '"')
	if change.Revision != 0 {
		writer.RawStr(`,"revision":`)
		writer.Int64(change.Revision)
	}
	if !change.Revocation.IsZero() {
		writeRevocation(writer, change.Revocation)
	}
	if !change.LastSeenAt.IsZero() {
		writeStringAfter(writer, `,"last_seen_at":`, change.LastSeenAt.UTC().Format(time.RFC3339Nano))
	}
	if !change.NotModifiedRevokedBefore.IsZero() {
		writeStringAfter(writer, `,"not_modified_revoked_before":`, change.NotModifiedRevokedBefore.UTC().Format(time.RFC3339Nano))
	}
	switch change.Kind {
	case crawl.KindNotModified:
		writer.RawStr(`,"not_modified":true`)
	case crawl.KindDeleted:
		writer.RawStr(`,"deleted":true`)
		if isExported || change.DeletionReason != crawl.DeletionGone {
			writeStringAfter(writer, `,"deletion_reason":`, change.GetDeletionReasonName())
		}
	case crawl.KindRedirect:
		writeStringAfter(writer, `,"redirect_to":`, change.RedirectTo)
	case crawl.KindLive:
		if change.ContentHash != "" {
			writeStringAfter(writer, `,"content_hash":`, change.ContentHash)
		}
		if change.DeclaredCanonicalURL != "" {
			writeStringAfter(writer, `,"declared_canonical_url":`, change.DeclaredCanonicalURL)
		}
		if change.Noindex {
			writer.RawStr(`,"noindex":true`)
		}
		if change.Metadata != "" {
			writeStringAfter(writer, `,"metadata":`, change.Metadata)
		}
		writeLinks(writer, change.Links)
		if change.Truncated {
			writer.RawStr(`,"truncated":true`)
		}
		if change.OmitsLinks {
			writer.RawStr(`,"omits_links":true`)
		}
	}
	if change.ErasedDigest != "" {
		writeStringAfter(writer, `,"erased_digest":`, change.ErasedDigest)
	}
	if isExported {
		writePrecisionFields(writer, change)
	}
	return append(writer.Buf, "}\n"...)
}

func writeLinks(writer *jx.Writer, links []crawl.Link) {
	writer.RawStr(`,"links":[`)
	for index, link := range links {
		if index > 0 {
			writer.Comma()
		}
		writeStringAfter(writer, `{"url":`, link.URL)
		writeStringAfter(writer, `,"anchor":`, link.Anchor)
		writer.RawStr(`,"rel":[`)
		for nameIndex, name := range link.Rel.ListNames() {
			if nameIndex > 0 {
				writer.Comma()
			}
			writer.Str(name)
		}
		writer.RawStr("]}")
	}
	writer.ArrEnd()
}

func writeStringAfter(writer *jx.Writer, rawPrefix, value string) {
	writer.RawStr(rawPrefix)
	writer.Str(value)
}
