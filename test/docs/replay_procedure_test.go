package docs_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// An ingest that precedes the unblock skips pages, and an expire that follows every ingest deletes too many.
func TestReplayProcedureRepeatsBlocksBeforeIngest(t *testing.T) {
	runbook, err := os.ReadFile(moduleRoot + "/docs/operations/recovery.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(runbook), "\n## Replaying lost commits\n")
	section, _, _ = strings.Cut(section, "\n## ")
	require.Regexp(t, `\n\d\. .*verify --repair.*\n\d\. .*unblock.*\n\d\. .*cutwater ingest.*expire.*original order`, section)
}
