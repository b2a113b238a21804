package queue

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// A lost signal would block the consumer until the test times out.
func TestConsumerReceivesEveryItemInProducerOrder(t *testing.T) {
	const producerCount, itemCount = 8, 5000
	type item struct{ producer, index int }
	q := New[item]()
	var producers sync.WaitGroup
	defer producers.Wait()
	for producer := range producerCount {
		producers.Go(func() {
			for index := 0; index < itemCount; index += 2 {
				q.Push(item{producer, index}, item{producer, index + 1})
			}
		})
	}
	nextIndexes := make([]int, producerCount)
	for receivedCount := 0; receivedCount < producerCount*itemCount; {
		<-q.Ready()
		items := q.Take()
		require.Zero(t, len(items)%2, "the items of one Push were separated")
		for _, received := range items {
			require.Equal(t, nextIndexes[received.producer], received.index)
			nextIndexes[received.producer]++
		}
		receivedCount += len(items)
	}
	require.Empty(t, q.Take())
}

func TestTakenItemsSurviveLaterPushes(t *testing.T) {
	q := New[int]()
	for value := range 4 {
		q.Push(value)
		require.Len(t, q.Ready(), 1)
		taken := q.Take()
		q.Push(-1)
		require.Equal(t, []int{value}, taken)
		require.Equal(t, []int{-1}, q.Take())
		<-q.Ready()
	}
}

func TestCountPrefixFitsLimitButTakesAtLeastOne(t *testing.T) {
	getSize := func(size int) int { return size }
	require.Equal(t, 0, CountPrefix(nil, 10, getSize))
	require.Equal(t, 1, CountPrefix([]int{11, 1}, 10, getSize))
	require.Equal(t, 2, CountPrefix([]int{4, 6, 1}, 10, getSize))
	require.Equal(t, 3, CountPrefix([]int{4, 6, 0}, 10, getSize))
}
