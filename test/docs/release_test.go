package docs_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

func TestChangelogAndPythonPackageNameTheRelease(t *testing.T) {
	changelog, err := os.ReadFile(moduleRoot + "/CHANGELOG.md")
	require.NoError(t, err)
	require.Equal(t, "## "+rpc.Release, regexp.MustCompile(`(?m)^## v.*`).FindString(string(changelog)))

	project, err := os.ReadFile(moduleRoot + "/python/pyproject.toml")
	require.NoError(t, err)
	require.Contains(t, string(project), "\nversion = \""+strings.TrimPrefix(rpc.Release, "v")+"\"\n")
}
