package loader

import (
	"context"

	"github.com/cutwater/cutwater/internal/api"
)

// Gateway is a client with the retry policy of its user.
type Gateway struct {
	*api.Client
	// Retry repeats attempt until it succeeds or fails permanently.
	Retry func(ctx context.Context, attempt func(context.Context) error) error
}

func callGateway[Response any](ctx context.Context, gateway Gateway, attempt func(context.Context) (Response, error)) (response Response, _ error) {
	err := gateway.Retry(ctx, func(ctx context.Context) (err error) {
		response, err = attempt(ctx)
		return err
	})
	return response, err
}
