package bench

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestRequestIsRepeatedAfterGatewayTimeout(t *testing.T) {
	t.Parallel()
	results := []error{&api.Error{StatusCode: http.StatusGatewayTimeout, Code: api.CodeTimeout}, nil}
	_, retryCount, err := retryRequest(t.Context(), func(context.Context) (_ struct{}, err error) {
		err, results = results[0], results[1:]
		return struct{}{}, err
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, retryCount)
}
