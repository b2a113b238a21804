package environment

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryVariableOfTheCommandIsCleared(t *testing.T) {
	paths, err := filepath.Glob("../../internal/cli/*.go")
	require.NoError(t, err)
	var names []string
	for _, path := range paths {
		if !strings.HasSuffix(path, "_test.go") {
			source, err := os.ReadFile(path)
			require.NoError(t, err)
			names = append(names, regexp.MustCompile(`CUTWATER_\w+`).FindAllString(string(source), -1)...)
		}
	}
	require.NotEmpty(t, names)
	for _, name := range names {
		t.Setenv(name, "value")
		ClearClientVariables()
		require.Empty(t, os.Getenv(name), name)
	}
}
