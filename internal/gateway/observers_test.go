package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
)

// Failure: the repetition of a request whose response was lost gets status 400.
func TestRemovalOfObserverIsSafeToRepeat(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)}).NewClient()
		s := &newUnopenedService(cluster, nil).admin
		removeObserver := func(name string) error {
			_, err := s.handleRemoveObserver(t.Context(), &request{parameters: map[string][]string{"name": {name}}})
			return err
		}
		require.NoError(t, observer.Register(t.Context(), s.cluster, observer.Observer{Name: "removed", Table: "t", Column: "c"}))
		require.NoError(t, removeObserver("removed"))
		require.NoError(t, removeObserver("removed"))
		require.ErrorContains(t, removeObserver("unknown"), "no registered observer")
	})
}
