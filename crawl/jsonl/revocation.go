package jsonl

import (
	"time"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
)

// The fields of a crawl.Revocation occur only in the exports and feeds of reverted pages.

func writeRevocation(writer *jx.Writer, revocation crawl.Revocation) {
	writeStringAfter(writer, `,"revoked_through":`, revocation.FetchedAt.UTC().Format(time.RFC3339Nano))
	if revocation.Revision != 0 {
		writer.RawStr(`,"revoked_revision":`)
		writer.Int64(revocation.Revision)
	}
	if revocation.Generation != 0 {
		writer.RawStr(`,"revert_generation":`)
		writer.Int64(revocation.Generation)
	}
}

func (p *Parser) setRevocation(change *crawl.Change, now time.Time) error {
	if p.fields&fieldNotModified != 0 {
		return crawl.NewRejection(crawl.ReasonConflictingFields, `a "not_modified" line cannot revoke versions; omit "revoked_through"`)
	}
	revokedThrough, err := p.revokedThrough.parseFetchTime(now)
	if err != nil {
		return crawl.NewRejection(crawl.GetReason(err), `field "revoked_through" follows the rules of "fetched_at": %w`, err)
	}
	revision, err := p.revokedRevision.resolveRevision("revoked_revision", p.fields&fieldRevokedRevision != 0)
	if err != nil {
		return err
	}
	change.Revocation = crawl.Revocation{FetchedAt: revokedThrough, Revision: revision, Generation: p.revertGeneration}
	if err := change.ValidateRevocation(); err != nil {
		return crawl.NewRejection(crawl.ReasonInvalidField, `field "revoked_through": %w`, err)
	}
	return nil
}
