package notification

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// A handover that exceeded one message would count as a refusal to lead.
func TestExportedClaimsFitOneMessage(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	for index := range 100 {
		s.notifyRow(fmt.Sprint(index, strings.Repeat("r", 16<<10)))
	}
	claim := s.claimRows(100)
	claims := make([]*Claim, 100)
	for index := range claims {
		claims[index] = claim
	}
	request := &pb.HandOverClaimsRequest{Claims: s.ExportClaims(claims)}
	require.NotEmpty(t, request.Claims)
	require.Less(t, request.SizeVT(), rpc.MaxItemBytes)
}
