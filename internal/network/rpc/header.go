package rpc

import (
	"context"
	"strconv"

	"google.golang.org/grpc/metadata"
)

// WithHeaderID adds a header to the calls of ctx, unless id is zero.
func WithHeaderID(ctx context.Context, header string, id uint64) context.Context {
	if id == 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, header, strconv.FormatUint(id, 16))
}

// GetHeaderID returns the id that the caller passed to WithHeaderID, or zero.
func GetHeaderID(ctx context.Context, header string) (id uint64) {
	if values := metadata.ValueFromIncomingContext(ctx, header); len(values) > 0 {
		id, _ = strconv.ParseUint(values[0], 16, 64)
	}
	return id
}
