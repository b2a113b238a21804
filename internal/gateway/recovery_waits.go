package gateway

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

// maxNamedRecoveryWaits bounds the waits that an error message names. It covers those of
// five coordinators.
const maxNamedRecoveryWaits = 4

// explainStatusFailure adds the waits of restarted nodes to the failure of a status
// request. They can keep the coordinators without a leader, or the index from opening.
func (s *service) explainStatusFailure(ctx context.Context, failure *api.Error) {
	if s == nil || (failure.Code != api.CodeUnavailable && failure.Code != api.CodeTimeout) {
		return
	}
	waits := admin.New(s.cluster).ListRecoveryWaits(ctx)
	for _, wait := range waits[:min(len(waits), maxNamedRecoveryWaits)] {
		failure.Message += "; " + wait.Description
	}
	if omittedCount := len(waits) - maxNamedRecoveryWaits; omittedCount > 0 {
		failure.Message += fmt.Sprintf("; and %d more waits", omittedCount)
	}
}
