package multiraft

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestRegistrarMergesRequestsAndOverlapsSlowCall(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		host, calls, responses := startHost(t), make(chan []int, 3), make(chan int, 3)
		r := startRegistrar(host, func(requests []int) ([]int, error) {
			if calls <- requests; requests[0] == 1 {
				<-t.Context().Done()
			}
			return requests, nil
		})
		for request := 1; request <= 3; request++ {
			r.submitRequest(&Group{host: host}, request, func(response int) { responses <- response })
			advanceClock(0)
		}
		require.Len(t, calls, 1)
		advanceClock(registrarOverlapDelay)
		require.Len(t, responses, 2)
		require.Equal(t, [][]int{{1}, {2, 3}}, [][]int{<-calls, <-calls})
		require.Equal(t, []int{2, 3}, []int{<-responses, <-responses})
	})
}
