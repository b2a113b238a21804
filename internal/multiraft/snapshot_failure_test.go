package multiraft

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedSnapshotFailuresAreWarnings(t *testing.T) {
	var output strings.Builder
	g := &Group{ctx: t.Context(), logger: slog.New(slog.NewTextHandler(&output, nil))}
	recordFailures := func(count int) {
		for range count {
			g.recordSnapshotResult(2, errors.New("message is too large"))
		}
	}
	recordFailures(minWarnedFailureCount - 1)
	g.recordSnapshotResult(2, nil)
	recordFailures(minWarnedFailureCount - 1)
	require.Empty(t, output.String())
	recordFailures(2 * minWarnedFailureCount)
	require.Regexp(t, `^(.*level=WARN.*message is too large.*\n){2}$`, output.String())
}
