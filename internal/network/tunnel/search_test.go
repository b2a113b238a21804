package tunnel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeersOnOtherHostsAreTriedFirst(t *testing.T) {
	t.Parallel()
	members := Members{Stores: []string{"a:2", "a:3", "b:2", "c:2"}, Coordinators: []string{"a:1", "b:1", "c:1"}}
	peers := rankPeers(members, "a:2")
	require.ElementsMatch(t, []string{"b:2", "c:2"}, peers[:2])
	require.ElementsMatch(t, []string{"a:3", "a:1", "b:1", "c:1"}, peers[2:])
}
