package shipping

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestStoreStartsWithDamagedFileThatItsPeersHaveReplaced(t *testing.T) {
	runShippingTest(t, func(t *testing.T, f *shippingFixture) {
		node := f.followers[0]
		f.overwriteRows(fixture.LeftRow, 8)
		node.Stop()
		f.damageFiles(node, -10)
		f.overwriteRows(fixture.LeftRow, 8)
		f.collectGarbage()
		node.Start()
		time.Sleep(2 * settleDuration)
		var err error
		if node.HasExited() {
			err = f.WaitForExit(node)
		}
		knownbug.ExpectFailure(t, "damaged-file-without-copy-stops-store", func(t require.TestingT) { require.NoError(t, err) })
	})
}
