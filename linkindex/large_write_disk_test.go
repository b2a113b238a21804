package linkindex

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/knownbug"
)

// setAvailableMebibytes sets the space of the only store, and waits for its heartbeats.
func setAvailableMebibytes(nodes *clustertest.Cluster, mebibyteCount uint64) {
	nodes.StoreNodes[0].Disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: mebibyteCount << 20, TotalBytes: 1 << 40})
	time.Sleep(10 * time.Second)
}

// The extra links have 3 MiB of keys, and 72 MiB of space admit under 2 MiB in one transaction.
func TestRepairHalvesBatchThatIsTooLargeForTheDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const linkCount = 400
		nodes := clustertest.Start(t, clustertest.Options{Network: &memnet.Network{}})
		f, path := openFixture(t, nodes), strings.Repeat("a", 3900)
		f.startWorker()
		f.writeCells(func(transaction client.ReadWriter) {
			for index := range linkCount {
				key, _ := buildInlinkKeys("http://a.com/"+path, fmt.Sprint("http://b.com/", path, index))
				transaction.Set(key, []byte("\x00"))
			}
		})
		setAvailableMebibytes(nodes, 72)
		report, err := f.index.Repair(client.WithDiskReserve(t.Context()))
		require.NoError(t, err)
		require.EqualValues(t, linkCount, report.RepairedCount)
	})
}

// The deletion of each page writes 14 MiB of row keys.
func TestLargePageIsDeletedWithinTheHeadroom(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		nodes := clustertest.Start(t, clustertest.Options{Network: &memnet.Network{}})
		f := openFixture(t, nodes)
		f.startWorker()
		deleteLargePage := func(host string, headroomMebibytes uint64) error {
			url := "http://" + host + "/" + strings.Repeat("a", 3900)
			page := parseChange(t, url, 1, `"links":[]`)
			page.Links = buildLinks(3600, host, 60, 0)
			setAvailableMebibytes(nodes, 1<<10)
			f.indexChanges(page)
			setAvailableMebibytes(nodes, headroomMebibytes)
			through := f.writeChanges(parseChange(t, url, 2, `"deleted":true`)).Timestamp
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			_, err := observer.Wait(ctx, f.cluster, f.index.Observer(), through)
			return err
		}
		require.NoError(t, deleteLargePage("a.com", 128), "the headroom of a store with 1 GiB of files")
		err := deleteLargePage("b.com", 64)
		if err != nil {
			require.ErrorContains(t, err, "add space or stores")
			setAvailableMebibytes(nodes, 128)
			through, allocationError := f.cluster.AllocateTimestamp(t.Context())
			require.NoError(t, allocationError)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, errorWithSpace := observer.Wait(ctx, f.cluster, f.index.Observer(), through)
			require.NoError(t, errorWithSpace)
		}
		knownbug.ExpectFailure(t, "large-page-waits-on-small-full-disk", func(t require.TestingT) { require.NoError(t, err) })
	})
}
