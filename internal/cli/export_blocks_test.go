package cli

import (
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestExportMarksPagesWithHiddenLinks(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), t.TempDir()
	gateway.indexLines(t, formatChangeLine("https://source.example/", 2020, `"links":["https://blocked.example/","https://visible.example/"]`))
	gateway.requireSuccess(t, "block", "--domain", "blocked.example")
	for _, format := range []string{"jsonl", "parquet"} {
		gateway.requireSuccess(t, "export", "--output-dir", directory, "--format", format)
	}
	type markedPage struct {
		OmitsLinks bool `parquet:"omits_links"`
	}
	parquetPages, err := parquet.ReadFile[markedPage](filepath.Join(directory, "pages.parquet"))
	require.NoError(t, err)
	require.Equal(t, []markedPage{{OmitsLinks: true}}, parquetPages)

	gateway.requireSuccess(t, "unblock", "--domain", "blocked.example")
	gateway.requireSuccess(t, "ingest", filepath.Join(directory, api.FilePages))
	gateway.requireSuccess(t, "wait")
	require.Len(t, decodeResult[exportedPage](t, gateway.requireSuccess(t, "page", "https://source.example/", "--json")).Links, 2)
}
