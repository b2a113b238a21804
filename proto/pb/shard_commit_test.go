package pb_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestShardCommitAdmitsOnlyCurrentLeaderAndCompleteCandidate(t *testing.T) {
	stored := &pb.ShardCommit{GrantedTerm: 5, Term: 4, Index: 20}
	for name, test := range map[string]struct {
		request    *pb.CommitRegistration
		isAdmitted bool
	}{
		"candidate with the entry":        {&pb.CommitRegistration{Term: 6, PreviousTerm: 4, PreviousIndex: 20}, true},
		"candidate without the entry":     {&pb.CommitRegistration{Term: 6, PreviousTerm: 4, PreviousIndex: 19}, false},
		"candidate with an older term":    {&pb.CommitRegistration{Term: 6, PreviousTerm: 3, PreviousIndex: 90}, false},
		"second candidate of a term":      {&pb.CommitRegistration{Term: 5, PreviousTerm: 4, PreviousIndex: 20}, false},
		"leader of the granted term":      {&pb.CommitRegistration{Term: 5, Index: 21, PreviousTerm: 4, PreviousIndex: 20}, true},
		"leader of an earlier term":       {&pb.CommitRegistration{Term: 4, Index: 21, PreviousTerm: 4, PreviousIndex: 20}, false},
		"leader that forgot the position": {&pb.CommitRegistration{Term: 5, Index: 21, PreviousTerm: 4, PreviousIndex: 19}, false},
	} {
		require.Equal(t, test.isAdmitted, stored.Admits(test.request), name)
	}
	next := stored.NewSuccessor(&pb.CommitRegistration{Term: 6, Nonce: 7})
	require.True(t, next.EqualVT(&pb.ShardCommit{GrantedTerm: 6, Nonce: 7, Term: 4, Index: 20}), "a candidacy must keep the position")
}

func TestShardCommitIsNoResultOfOtherRequestWithSameNonce(t *testing.T) {
	request := &pb.CommitRegistration{Nonce: 7, Term: 5, Index: 21, Checksum: 1}
	stored := new(pb.ShardCommit).NewSuccessor(request)
	require.True(t, stored.IsResultOf(request))
	for name, other := range map[string]*pb.CommitRegistration{
		"term":     {Nonce: 7, Term: 4, Index: 21, Checksum: 1},
		"index":    {Nonce: 7, Term: 5, Index: 22, Checksum: 1},
		"checksum": {Nonce: 7, Term: 5, Index: 21, Checksum: 2},
	} {
		require.False(t, stored.IsResultOf(other), name)
	}
}
