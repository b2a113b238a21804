package input

import (
	"context"
	"encoding/gob"
	"fmt"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/internal/tempfile"
	"github.com/cutwater/cutwater/crawl/warc"
)

// deferredResponses keeps the responses of a stream that have left the pairing window unlinked.
// Only the end of the stream shows which requests they may answer. The zero value is empty.
type deferredResponses struct {
	spool   tempfile.Spool
	encoder *gob.Encoder
	count   int64
}

// deferredResponse is the stored form of the Record of a response.
type deferredResponse struct {
	Position                        Position
	Change                          *crawl.Change
	LinkStats                       crawl.LinkStats
	Revisit, Original               []byte
	Exchange                        warc.Exchange
	RejectionReason, RejectionCause string
}

// newDeferredResponse leaves Exchange empty.
func newDeferredResponse(record Record) deferredResponse {
	stored := deferredResponse{Position: record.Position, Change: record.Change, LinkStats: record.LinkStats}
	if record.Err != nil {
		stored.RejectionReason, stored.RejectionCause = crawl.GetReason(record.Err), record.Err.Error()
	}
	if record.Revisit != nil {
		stored.Revisit = record.Revisit.AppendTo(nil)
	}
	if record.AppendOriginal != nil {
		stored.Original = record.AppendOriginal(nil)
	}
	return stored
}

func (d *deferredResponses) addRecord(record Record, response *warc.Exchange) error {
	stored := newDeferredResponse(record)
	stored.Exchange = *response
	if d.encoder == nil {
		d.encoder = gob.NewEncoder(&d.spool)
	}
	d.count++
	return wrapDeferralError(d.encoder.Encode(stored))
}

func (d *deferredResponses) visitRecords(ctx context.Context, handle func(Record) error) error {
	if d.count == 0 {
		return nil
	}
	reader, err := d.spool.OpenReader()
	if err != nil {
		return wrapDeferralError(err)
	}
	decoder := gob.NewDecoder(reader)
	for range d.count {
		record, err := decodeResponse(decoder)
		if err != nil {
			return wrapDeferralError(err)
		} else if err := ctx.Err(); err != nil {
			return err
		} else if err := handle(record); err != nil {
			return err
		}
	}
	return nil
}

func decodeResponse(decoder *gob.Decoder) (record Record, err error) {
	var stored deferredResponse
	if err := decoder.Decode(&stored); err != nil {
		return record, err
	}
	record = Record{Position: stored.Position, Change: stored.Change, LinkStats: stored.LinkStats, exchange: &stored.Exchange}
	if stored.RejectionReason != "" {
		record.Err = crawl.NewRejection(stored.RejectionReason, "%s", stored.RejectionCause)
	}
	if stored.Original != nil {
		record.AppendOriginal = func(buffer []byte) []byte { return append(buffer, stored.Original...) }
	}
	if stored.Revisit != nil {
		record.SkipReason = warc.SkipUnresolvedRevisit
		record.Revisit, err = warc.DecodeRecord(stored.Revisit)
	}
	return record, err
}

func wrapDeferralError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("keep responses without request records until the stream ends: %w: %w", ErrTemporaryFile, err)
}
