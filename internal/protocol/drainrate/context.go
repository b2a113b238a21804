package drainrate

import (
	"context"

	"github.com/cutwater/cutwater/proto/pb"
)

// ReportHandler takes the response of the shard of row to a conditional write.
type ReportHandler func(row string, report *pb.QueueReport)

type reportHandlerKey struct{}

// WithReportHandler returns a context whose conditional writes call handle, concurrently.
func WithReportHandler(ctx context.Context, handle ReportHandler) context.Context {
	return context.WithValue(ctx, reportHandlerKey{}, handle)
}

// GetReportHandler returns the handler of ctx, or nil.
func GetReportHandler(ctx context.Context) ReportHandler {
	handle, _ := ctx.Value(reportHandlerKey{}).(ReportHandler)
	return handle
}
