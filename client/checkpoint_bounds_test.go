package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestExtendedCheckpointHasShortBoundsInsideItsLimits(t *testing.T) {
	t.Parallel()
	padding := strings.Repeat("x", 4000)
	for name, testCase := range map[string]struct{ limits, rows, expected [2]string }{
		"short limits":       {[2]string{"", "t:z"}, [2]string{"t:b", "t:c"}, [2]string{"", "t:z"}},
		"long limits":        {[2]string{"t:a" + padding, "t:z" + padding}, [2]string{"t:b", "t:c"}, [2]string{"t:a" + padding[:12] + "y", "t:z" + padding[:13]}},
		"bytes 0xff":         {[2]string{"t:a" + strings.Repeat("\xff", 99), "t:z"}, [2]string{"t:b", "t:c"}, [2]string{"t:b", "t:z"}},
		"long shared prefix": {[2]string{padding[:20] + "a" + padding, padding[:20] + "z" + padding}, [2]string{padding[:20] + "b", padding[:20] + "c"}, [2]string{padding[:20] + "a" + padding[:10] + "y", padding[:20] + "z" + padding[:11]}},
		"rows at the limits": {[2]string{"t:a" + padding, "t:z" + padding}, [2]string{"t:a" + padding, "t:z" + padding}, [2]string{"t:a" + padding, "t:z" + padding}},
	} {
		checkpoint := &pb.RangeCheckpoint{Start: []byte(testCase.rows[0]), End: []byte(testCase.rows[1]), Timestamp: 7}
		extended := extendCheckpoint(checkpoint, []byte(testCase.limits[0]), []byte(testCase.limits[1]))
		require.Equal(t, testCase.expected, [2]string{string(extended.Start), string(extended.End)}, name)
		require.True(t, extended.CoversCheckpoint(checkpoint), name)
	}
}
