package loader

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCrawlFilesOfDirectoryAreSelectedByName(t *testing.T) {
	for name, expected := range map[string]bool{
		"crawl.WARC.gz": true, "crawl.wacz": true, "part-00000-278ddb43-c000.json.gz": true, "data_0.json": true,
		"datapackage.json": false, "part-00000.parquet": false, "_SUCCESS": false,
	} {
		require.Equal(t, expected, isCrawlFileName(name), name)
	}
}
