package format

import (
	"archive/zip"
	"errors"
	"flag"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

var writesFixtures = flag.Bool("write-fixtures", false, "write the missing fixtures of the current formats")

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func TestWriteFixtures(t *testing.T) {
	if !*writesFixtures {
		t.Skip(`"make format-fixtures" runs it`)
	}
	paths := []string{currentClusterPath, currentBackupPath, currentImportPath, currentChainPath}
	require.True(t, slices.ContainsFunc(paths, isMissing), "%v exist; delete one only if its format is not released", paths)
	if isMissing(currentClusterPath) || isMissing(currentBackupPath) {
		t.Run("cluster", writeClusterAndBackup)
	}
	if isMissing(currentImportPath) {
		t.Run("import", func(t *testing.T) { clustertest.RunInVirtualTime(t, writeImport) })
	}
	if isMissing(currentChainPath) {
		t.Run("chain", writeChain)
	}
}

func writeClusterAndBackup(t *testing.T) {
	s := startSystem(t, clustertest.Options{CoordinatorCount: coordinatorCount, StoreCount: storeCount, Retention: 2 * time.Second})
	s.createIndex()
	s.startGateway()
	stopWorker := s.startNode("worker")
	ingestCrawl := func(crawlIndex int) { s.runCommand(formatCrawl(crawlIndex), "ingest", "-") }

	// Compressed runs, with rollups.
	ingestCrawl(0)
	for range additionCount / 2 {
		s.writeCells(func(transaction client.ReadWriter) { transaction.Add(counterKey, 1, 0, -2) })
	}
	s.runCommand("", "wait")
	s.restartStores()
	require.Eventually(t, func() bool {
		status, err := admin.New(s.client).GetStatus(t.Context())
		return err == nil && status.Events["collections"] >= 3
	}, conditionTimeout, pollInterval)
	// From here on, the pin keeps every version.
	snapshot, err := s.client.NewSnapshot(t.Context())
	require.NoError(t, err)
	release, err := snapshot.Pin(t.Context())
	require.NoError(t, err)
	defer release()

	// Plain runs with every kind of key, and a checkpoint with a notification.
	ingestCrawl(1)
	s.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(binaryKey, []byte("binary"))
		transaction.Set(buildKey("done", "event"), nil)
		transaction.LockForRead(buildKey("done", "read"))
	})
	s.runObserver()
	s.writeCells(func(transaction client.ReadWriter) { transaction.Notify(buildKey("notified", "event")) })
	s.runCommand("", "wait")
	s.restartStores()

	// Log entries that no run has.
	ingestCrawl(2)
	s.runCommand("", "wait")
	stopWorker()
	ingestCrawl(3)
	s.writeCells(func(transaction client.ReadWriter) { transaction.Set(buildKey("set", "event"), nil) })
	for range additionCount / 2 {
		s.writeCells(func(transaction client.ReadWriter) { transaction.Add(counterKey, 1, 0, -2) })
	}
	router, err := routing.New(s.cluster.Coordinators(), nil)
	require.NoError(t, err)
	defer router.Close()
	s.killStoresWithLocks(router)
	// With the stores down, the coordinators register no commit that the stores' copies lack.
	s.clearStoreAddresses(router)
	if isMissing(currentClusterPath) {
		writeArchive(t, currentClusterPath, slices.Concat(s.cluster.CoordinatorNodes, s.cluster.StoreNodes))
	}
	if isMissing(currentBackupPath) {
		for _, store := range s.cluster.StoreNodes {
			store.Start()
		}
		s.runCommand("", "backup", "--output-dir", currentBackupPath)
	}
}

func (s *system) writeCells(write func(client.ReadWriter)) {
	_, err := s.client.Update(s.t.Context(), func(transaction client.ReadWriter) error {
		write(transaction)
		return nil
	})
	require.NoError(s.t, err)
}

// createIndex does what linkindex.Open would, with a suffix list of a few bytes.
func (s *system) createIndex() {
	for _, table := range []string{"ln", "pg"} {
		require.NoError(s.t, s.client.Split(s.t.Context(), table, ""))
	}
	require.NoError(s.t, s.client.Split(s.t.Context(), "app", "w"))
	require.NoError(s.t, observer.Register(s.t.Context(), s.client, new(linkindex.Index).Observer(), runCounter))
	// The shards keep a record of the removal.
	removed := runCounter
	removed.Name = "removed"
	require.NoError(s.t, observer.Register(s.t.Context(), s.client, removed))
	require.NoError(s.t, observer.Unregister(s.t.Context(), s.client, removed))
	s.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "schema_version", Column: "v"}, []byte(linkindex.SchemaVersion))
		transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "suffix_list", Column: "v"}, []byte("com\norg\n"))
	})
}

// restartStores makes every replica write a checkpoint.
func (s *system) restartStores() {
	for _, store := range s.cluster.StoreNodes {
		store.Stop()
	}
	for _, store := range s.cluster.StoreNodes {
		store.Start()
	}
	s.runCommand("", "verify")
}

// killStoresWithLocks kills the stores while committedKey has a lock in a checkpoint, and
// abandonedKey has one in the log.
func (s *system) killStoresWithLocks(router *routing.Router) {
	t, ctx := s.t, s.t.Context()
	allocateTimestamp := func() uint64 {
		timestamp, err := router.AllocateTimestamp(ctx)
		require.NoError(t, err)
		return timestamp
	}
	lockRow := func(startTimestamp uint64, primaryRow, row string) {
		mutations := rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c"), Value: []byte("locked")})
		prewrite := &pb.PrewriteRequest{StartTimestamp: startTimestamp, PrimaryRow: []byte("app:" + primaryRow), Rows: rowcodec.Batch{}.Append(nil, []byte("app:"+row), mutations)}
		_, err := router.CallRow(ctx, []byte("app:"+row), &pb.Request{Body: &pb.Request_Prewrite{Prewrite: prewrite}})
		require.NoError(t, err)
	}
	startTimestamp := allocateTimestamp()
	lockRow(startTimestamp, "w primary", "w primary")
	lockRow(startTimestamp, "w primary", committedKey.Row)
	_, err := router.Decide(ctx, []byte("app:w primary"), &pb.DecideRequest{Action: pb.DecideRequest_COMMIT, StartTimestamp: startTimestamp, CommitTimestamp: allocateTimestamp()})
	require.NoError(t, err)
	// A split writes a checkpoint.
	require.NoError(t, s.client.Split(ctx, "app", "x"))
	lockRow(allocateTimestamp(), abandonedKey.Row, abandonedKey.Row)

	lockCount := 0
	for _, err := range s.client.ScanLocks(ctx, client.Range{Table: "app"}) {
		require.NoError(t, err)
		lockCount++
	}
	require.Equal(t, 2, lockCount, "the locks expired before the stores were killed")
	for _, store := range s.cluster.StoreNodes {
		store.Kill()
	}
}

// clearStoreAddresses records port 0 for each stopped store. A test that opens the
// fixture would otherwise dial ports that are not its own, until the stores register.
func (s *system) clearStoreAddresses(router *routing.Router) {
	for _, record := range router.GetDirectory().Stores {
		record = record.CloneVT()
		record.Address = "127.0.0.1:0"
		_, err := routing.CallCoordinator(s.t.Context(), router, pb.CoordinatorClient.Heartbeat, &pb.HeartbeatRequest{Store: record, Usage: &pb.ProcessUsage{Build: rpc.GetBuild()}})
		require.NoError(s.t, err)
	}
}

// writeArchive stores the synced part of each node's data directory under its name.
func writeArchive(t *testing.T, outputPath string, nodes []*clustertest.Node) {
	output, err := os.Create(outputPath)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	var addFiles func(disk *vfs.MemFS, diskPath, archivePath string)
	addFiles = func(disk *vfs.MemFS, diskPath, archivePath string) {
		if names, err := disk.List(diskPath); err == nil {
			for _, name := range names {
				addFiles(disk, path.Join(diskPath, name), path.Join(archivePath, name))
			}
			return
		}
		file, err := disk.Open(diskPath)
		require.NoError(t, err)
		entry, err := archive.Create(archivePath)
		require.NoError(t, err)
		_, err = io.Copy(entry, file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	for _, node := range nodes {
		addFiles(node.CopyDisk(), dataDirectory, node.Name)
	}
	require.NoError(t, errors.Join(archive.Close(), output.Close()))
}
