package leader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyARepeatedSampleRequestsARollup(t *testing.T) {
	state := readState{rollups: map[counterAddress]struct{}{}}
	for index := range 1000 {
		if state.sampleDelta(fmt.Appendf(nil, "t:cold-%d", index), []byte("c")); index%100 == 0 {
			state.sampleDelta([]byte("t:hot"), []byte("c"))
		}
	}
	require.Equal(t, map[counterAddress]struct{}{{"t:hot", "c"}: {}}, state.rollups)
}
