package routing

import (
	"context"

	"github.com/cutwater/cutwater/proto/pb"
)

type readMeterKey struct{}

// WithReadMeter returns a context whose gets and scans pass the size of each response to
// chargeBytes, possibly concurrently. Its error fails the read.
func WithReadMeter(ctx context.Context, chargeBytes func(byteCount int64) error) context.Context {
	return context.WithValue(ctx, readMeterKey{}, chargeBytes)
}

// ChargeRead passes response to the meter of ctx, if that has one.
func ChargeRead(ctx context.Context, response *pb.ReadResponse) error {
	if chargeBytes, exists := ctx.Value(readMeterKey{}).(func(int64) error); exists {
		return chargeBytes(int64(response.SizeVT()))
	}
	return nil
}
