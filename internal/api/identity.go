package api

import (
	"context"

	"github.com/cutwater/cutwater/client"
)

// GetIndexID returns the present ReadyResponse.IndexID. It fails with CodeUnavailable if
// the gateway cannot confirm it.
func (c *Client) GetIndexID(ctx context.Context) (client.Timestamp, error) {
	readiness, err := c.GetReadiness(ctx)
	if err != nil {
		return 0, err
	}
	if !readiness.IsConfirmed {
		return 0, &Error{StatusCode: GetStatusCode(CodeUnavailable), Code: CodeUnavailable, Message: "the gateway cannot confirm its index_id with the coordinators"}
	}
	return readiness.IndexID, nil
}
