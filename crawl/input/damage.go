package input

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/warc"
)

// errRestIsNotRead ends an input whose remaining bytes already have a rejection.
var errRestIsNotRead = errors.New("the rest of the input is not read")

// memberDamage is a range of compressed input that has no intact member.
type memberDamage struct {
	codecName string
	// endOffset is the start of the next member, unless isAtEnd is set.
	startOffset, endOffset int64
	isAtEnd                bool
	cause                  error
	// content is the unverified start of what the range holds.
	content []byte
	// hasKnownExtent reports that no search was needed to find endOffset. A search can find
	// a member that the damaged one contains, whose bytes a crawled site has chosen.
	hasKnownExtent bool
	// isPadding reports that the range has only zeros and line breaks.
	isPadding bool
	// endsInHeader reports that the range is one member, which was truncated inside its WARC header.
	endsInHeader bool
}

// newRejection describes the range, or everything from its start if isAtEnd is set.
func (d *memberDamage) newRejection(isAtEnd bool) error {
	isTruncated := isAtEnd && errors.Is(d.cause, io.ErrUnexpectedEOF)
	switch {
	case isTruncated && isOneWARCRecord(d.content):
		return errTruncatedRecord
	case isTruncated:
		return crawl.NewRejection(crawl.ReasonTruncatedInput,
			"input ends before the checksum of the %s data that starts at byte %d, so that data is not read; pipe the input through %[1]s -dc to read it unverified",
			d.codecName, d.startOffset)
	}
	end := "the end"
	if !isAtEnd {
		end = fmt.Sprint("byte ", d.endOffset)
	}
	return crawl.NewRejection(crawl.ReasonInvalidCompression, "%s data from byte %d to %s is not read: %s", d.codecName, d.startOffset, end, d.cause.Error())
}

// warcDamage is the start of a range of WARC input that is not read. It gets one rejection,
// once the end of the range is known.
type warcDamage struct {
	offset int64
	// members replaces framingErr if it is set.
	framingErr error
	members    *memberDamage
	// intactOffset is the start of the first run of intact members with a record, or 0.
	intactOffset int64
	// role says with which kind of record the range starts.
	role warc.Role
}

// reportWARCDamage adds the rejection for s.damage, if it is set. Unless isAtEnd is set,
// reading resumes at s.offset.
func (s *splitter) reportWARCDamage(ctx context.Context, isAtEnd bool) error {
	damage := s.damage
	if damage == nil {
		return nil
	}
	s.damage = nil
	rejection := damage.framingErr
	if damage.members != nil {
		rejection = damage.members.newRejection(isAtEnd)
		if damage.members.isPadding {
			rejection = extendRejection(rejection, "it starts with zeros, which --ignore-digests accepts as padding")
		}
	} else if isAtEnd && errors.Is(rejection, io.ErrUnexpectedEOF) {
		rejection = errTruncatedRecord
	}
	isOneRecord := errors.Is(rejection, errTruncatedRecord) && s.records.CountUnauthenticated() == 0
	const reason = "may be part of a download, in which a crawled site can forge records"
	if count := s.records.CountUnauthenticated(); count > 0 && isAtEnd {
		rejection = extendRejection(rejection, "the rest of the input is not read, because it "+reason)
		if damage.intactOffset > 0 {
			rejection = extendRejection(rejection, fmt.Sprintf("intact %s data with records starts at byte %d", s.members.codec.name, damage.intactOffset))
		} else {
			rejection = extendRejection(rejection, fmt.Sprintf("the next record header is at offset %d", s.records.GetUnauthenticatedOffset()))
		}
	} else if count > 0 {
		rejection = extendRejection(rejection, fmt.Sprintf("the input up to offset %d (record count: %d) is not read, because it %s", s.offset, count, reason))
	}
	s.recordCount++
	position := Position{RecordNumber: s.recordCount, Offset: damage.offset}
	return s.addDamage(ctx, position, rejection, extendRole(damage.role, !isOneRecord))
}

// extendRole returns the role of a range that starts with a record of firstRole.
func extendRole(firstRole warc.Role, mayHaveOtherRecords bool) warc.Role {
	if firstRole == warc.RoleDamage && mayHaveOtherRecords {
		return warc.RoleLongDamage
	}
	return firstRole
}

// addDamage is addRejection for unread input, whose role the pairing of requests needs.
func (s *splitter) addDamage(ctx context.Context, position Position, err error, role warc.Role) error {
	if s.pipeline.visitWARC != nil {
		s.pipeline.visitWARC(warc.NewDamageRecord(role))
	}
	record := Record{Position: position, Err: err, exchange: &warc.Exchange{Role: role}}
	return s.addTask(ctx, 0, func(time.Time) Record { return record })
}

func extendRejection(rejection error, consequence string) error {
	return crawl.NewRejection(crawl.GetReason(rejection), "%w; %s", rejection, consequence)
}
