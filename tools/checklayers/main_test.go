package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyImportsDownTheTableAreAccepted(t *testing.T) {
	table := parseLayers("# Title\n## Packages\n\n| Package | Job |\n|---|---|\n" +
		"| `cli`, `bench` | Uses `store` |\n| `store` | |\n| `store/engine` | |\n## Other\n| `absent` | |\n")
	imports := map[string][]string{
		"cli":          {"bench", "store/server"},
		"bench":        nil,
		"store/server": {"store/engine"},
		"store/engine": nil,
		"test/faults":  {"cli"},
	}
	require.Empty(t, findViolations(table, imports))

	imports["store/engine/table"] = []string{"store/server"}
	imports["cli"] = []string{"test/faults"}
	imports["queue"] = nil
	delete(imports, "bench")
	require.Equal(t, []string{
		"bench has a row, but no package",
		"cli imports test/faults, which is not below it",
		"queue has no row",
		"store/engine/table imports store/server, which is not below it",
	}, findViolations(table, imports))
}
