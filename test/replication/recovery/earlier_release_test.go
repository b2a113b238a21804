package recovery

import (
	"encoding/binary"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/coordinator/membership"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// These tests write the records that a recovery of v0.5.0 leaves, into directories that have not run yet.

// editChecksummedFile decodes the file name into message, unless it is absent, and stores that after edit.
// The edit must not shorten the file.
func editChecksummedFile(t *testing.T, owner *clustertest.Node, name string, message proto.Message, edit func()) {
	path := dataDirectory + "/" + name
	if _, err := owner.Disk.Stat(path); err == nil {
		content := fixture.ReadFile(t, owner.Disk, path)
		require.NoError(t, proto.Unmarshal(content[:len(content)-crc32.Size], message))
	}
	edit()
	content, err := proto.Marshal(message)
	require.NoError(t, err)
	fixture.OverwriteFile(t, owner.Disk, path, 0, binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)))
}

func newRebuild(state *pb.CoordinatorState, isComplete bool) *pb.Rebuild {
	var founderIDs []uint64
	for _, member := range state.Membership.Members {
		founderIDs = append(founderIDs, member.NodeId)
	}
	return &pb.Rebuild{ClusterId: membership.DeriveClusterID(founderIDs), Generation: 1, IsComplete: isComplete}
}

func requireExit(f *fixture.Fixture, exiting *clustertest.Node, expectedMessage string) {
	exiting.AllowedExitError = f.WaitForExit(exiting)
	require.ErrorContains(f.T, exiting.AllowedExitError, expectedMessage)
}

func TestRecordsOfEarlierRecoveryStopNodes(t *testing.T) {
	const storeLimit = 100
	for name, test := range map[string]struct {
		editState          func(*pb.CoordinatorState, *pb.StoreRecord)
		isCoordinatorFatal bool
		expectedMessage    string
	}{
		"fenced store": {
			editState:       func(_ *pb.CoordinatorState, store *pb.StoreRecord) { store.IsFenced = true },
			expectedMessage: "shards were recovered without this store",
		},
		"original of an accepted loss": {
			editState:       func(_ *pb.CoordinatorState, store *pb.StoreRecord) { store.MinTimestampLimit = storeLimit + 1 },
			expectedMessage: "it precedes an accepted loss",
		},
		"original of a rebuild": {
			editState: func(state *pb.CoordinatorState, _ *pb.StoreRecord) {
				state.Rebuild = newRebuild(state, true)
			},
			expectedMessage: "it precedes a rebuild",
		},
		"unfinished rebuild": {
			editState:          func(state *pb.CoordinatorState, _ *pb.StoreRecord) { state.Rebuild = newRebuild(state, false) },
			isCoordinatorFatal: true, expectedMessage: "has not finished its rebuild",
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f, coordinator, store := prepareSingleNodes(t)
				state, barriers := &pb.CoordinatorState{}, &pb.Barriers{}
				editChecksummedFile(t, coordinator, node.StateFileName, state, func() {
					test.editState(state, state.Directory.Stores[0])
				})
				editChecksummedFile(t, store, node.BarriersFileName, barriers, func() { barriers.TimestampLimit = storeLimit })
				coordinator.Start()
				if test.isCoordinatorFatal {
					requireExit(f, coordinator, test.expectedMessage)
					return
				}
				store.Start()
				requireExit(f, store, test.expectedMessage)
			})
		})
	}
}

// prepareSingleNodes returns a cluster of one coordinator and one store, which have not run on their directories.
func prepareSingleNodes(t *testing.T) (f *fixture.Fixture, coordinator, store *clustertest.Node) {
	f = fixture.Start(t, clustertest.Options{StoreCount: 1, CoordinatorCount: 1})
	_, err := f.RecoverDisks(f.StoreNodes...)
	require.NoError(t, err)
	return f, f.CoordinatorNodes[0], f.StoreNodes[0]
}

// The coordinator returns on a directory from before a rebuild, while the store runs.
func TestCoordinatorFromBeforeRebuildExits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, coordinator, store := prepareSingleNodes(t)
		original, state := copyDisks(f.CoordinatorNodes), &pb.CoordinatorState{}
		editChecksummedFile(t, coordinator, node.StateFileName, state, func() {
			state.Rebuild = newRebuild(state, true)
		})
		const identityPath = dataDirectory + "/IDENTITY"
		identity := &pb.NodeIdentity{}
		require.NoError(t, protojson.Unmarshal(fixture.ReadFile(t, store.Disk, identityPath), identity))
		identity.Generation, identity.Checksum = 1, nil
		require.NoError(t, store.Disk.Remove(identityPath))
		fixture.OverwriteFile(t, store.Disk, identityPath, 0, []byte(protojson.Format(identity)))
		fixture.StartNodes(listNodes(f))
		f.ConnectClients()
		f.SetCell(fixture.LeftRow, "value")
		original.startNodes(coordinator)
		requireExit(f, coordinator, "follows a rebuilt group of coordinators")
	})
}

func TestStoreExitsOnAcceptanceFileOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, _, store := prepareSingleNodes(t)
		fixture.OverwriteFile(t, store.Disk, dataDirectory+"/LOST_WRITES.accepted", 0, nil)
		store.Start()
		requireExit(f, store, "no longer accepts a loss")
	})
}
