package combine_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/combine"
)

// OnChange stands in for the limit of a transaction, which takes 128 MiB to reach.
func TestSegmentThatExceedsOneTransactionIsAppliedBeforeWaitReturns(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]struct{ keyCount, updateBytes, valueBytes int }{
		"many keys": {40_000, 1, 1}, "large updates": {24, 1 << 20, 1}, "large values": {24, 1, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			type aggregate struct {
				Count   int
				Padding string
			}
			f := startFixture(t, combine.Queue[aggregate]{
				Name: "large", Codec: combine.JSON[aggregate]{}, BucketCount: 1,
				Combine: func(values []aggregate) (combined aggregate, exists bool) {
					for _, value := range values {
						combined.Count += value.Count
					}
					return aggregate{combined.Count, strings.Repeat("v", size.valueBytes)}, true
				},
				OnChange: func(_ context.Context, _ client.ReadWriter, changes []combine.Change[aggregate]) error {
					if len(changes) > size.keyCount/2 {
						return client.ErrTooLarge
					}
					return nil
				},
			})
			calls := []map[string]aggregate{{}, {}, {}, {}}
			for index := range size.keyCount {
				calls[index%len(calls)][fmt.Sprint(index)] = aggregate{1, strings.Repeat("u", size.updateBytes)}
			}
			require.NoError(t, f.addUpdates(calls...))
			f.cluster.StartWorker(f.queue.Observer())
			values := f.waitForValues()
			require.Equal(t, size.keyCount, len(values))
			for key, value := range values {
				require.Equal(t, 1, value.Count, "updates of key %s", key)
			}
		})
	}
}
