package shipping

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// copyScenario writes rows and changes shards, while some stores get no files, no entries or no space.
type copyScenario struct {
	*fixture.Fixture
	random *rand.Rand
	// endFaultByName has the end of each store's current fault.
	endFaultByName map[string]func()
	// learner is the store to which the last request has added one, or nil.
	learner *clustertest.Node

	mutex            sync.Mutex
	acknowledgedRows []string
}

// newMarker returns incompressible bytes, which so appear verbatim in each file that has the value of row.
func newMarker(row string) []byte {
	digest := sha256.Sum256([]byte(row))
	return digest[:]
}

// writeRows imports importCount batches, and then commits transactions until ctx ends.
func (s *copyScenario) writeRows(ctx context.Context, importCount int) {
	operator := admin.New(s.Client)
	for batchNumber := 0; ctx.Err() == nil; batchNumber++ {
		var rows []string
		write := func(writer client.ReadWriter) error {
			rows = nil
			for rowIndex := range importRowCount {
				key, value := newImportCell(batchNumber, rowIndex)
				if rows = append(rows, key.Row); batchNumber >= importCount {
					value = nil
				}
				writer.Set(key, append(value, newMarker(key.Row)...))
			}
			return nil
		}
		commitBatch := func() (err error) {
			if batchNumber < importCount {
				return operator.ImportBatch(ctx, importID, uint64(batchNumber), write)
			}
			if batchNumber == importCount && importCount > 0 {
				err = operator.FinishRestore(ctx, importID, nil)
			}
			if err == nil {
				_, err = s.Client.Update(ctx, write)
			}
			return err
		}
		for commitBatch() != nil {
			if rpc.Sleep(ctx, time.Second) != nil {
				return
			}
		}
		s.mutex.Lock()
		s.acknowledgedRows = append(s.acknowledgedRows, rows...)
		s.mutex.Unlock()
		_ = rpc.Sleep(ctx, time.Second)
	}
}

// requireTwoCopies searches the synced logs and runs of all stores, at one instant.
func (s *copyScenario) requireTwoCopies() {
	synctest.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holdersByRow := map[string][]string{}
	for _, node := range s.StoreNodes {
		disk := node.Disk.CrashClone(vfs.CrashCloneCfg{})
		var content []byte
		for _, directory := range []string{fixture.LogDirectory, fixture.RunDirectory} {
			names, _ := disk.List(directory) // A store without files may lack the directory.
			for _, name := range names {
				// The deletion of a file may not be synced yet.
				if _, err := node.Disk.Stat(directory + name); err == nil {
					content = append(content, fixture.ReadFile(s.T, disk, directory+name)...)
				}
			}
		}
		for _, row := range s.acknowledgedRows {
			// A compressor may match the first and the last bytes.
			if bytes.Contains(content, newMarker(row)[8:24]) {
				holdersByRow[row] = append(holdersByRow[row], node.Name)
			}
		}
	}
	for _, row := range s.acknowledgedRows {
		require.GreaterOrEqual(s.T, len(holdersByRow[row]), 2, "row %s is on %v", row, holdersByRow[row])
	}
}

func (s *copyScenario) endFault(node *clustertest.Node) {
	if endFault := s.endFaultByName[node.Name]; endFault != nil {
		endFault()
		delete(s.endFaultByName, node.Name)
	}
}

// changeFault prefers the store of a new learner.
func (s *copyScenario) changeFault() {
	node, kind := cmp.Or(s.learner, s.StoreNodes[s.random.IntN(len(s.StoreNodes))]), s.random.IntN(7)
	s.learner = nil
	s.T.Log("fault", kind, "on", node.Name)
	switch s.endFault(node); kind {
	case 0, 1, 2, 3:
		s.endFaultByName[node.Name] = withholdFiles(s.Fixture, node)
	case 4:
		s.endFaultByName[node.Name] = s.AddFilter(func(m fixture.Message) bool { return m.To == node.Name && len(m.Raft.GetEntries()) > 0 })
	case 5:
		s.CyclePower(s.random, node)
	}
}

// changeShard ignores the failure of its request, for which the faults may leave no quorum.
func (s *copyScenario) changeShard() {
	row, kind, timeout := fmt.Sprintf("row%02d", 10*s.random.IntN(2)), s.random.IntN(8), 3*time.Second
	shard, err := s.FetchShard(s.NewDeadline(timeout), row)
	if err != nil {
		return
	}
	voters := slices.DeleteFunc(slices.Clone(shard.Membership.Members), func(member *pb.Member) bool { return member.IsLearner })
	voterID := voters[s.random.IntN(len(voters))].NodeId
	otherIndex := slices.IndexFunc(s.StoreNodes, func(node *clustertest.Node) bool {
		return !slices.Contains(voters, shard.Membership.FindNode(s.GetStoreID(node)))
	})
	var request *pb.Request
	switch {
	case kind == 0:
		request = fixture.NewSplit(row)
	case kind == 1:
		request, row = fixture.NewMerge(shard), fixture.LeftRow
	case kind == 2 || otherIndex < 0:
		request = &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: voterID}}}
	default:
		other := s.StoreNodes[otherIndex]
		if request = fixture.NewMove(shard.Id, voterID, s.GetStoreID(other)); shard.Membership.FindNode(s.GetStoreID(other)) == nil {
			// The learner is promoted only by a later request.
			defer s.WithholdEntries(shard.Id, other)()
			s.endFault(other)
			s.learner, timeout = other, 200*time.Millisecond
		}
	}
	_, err = s.Router.CallRow(s.NewDeadline(timeout), fixture.EncodeRow(row), request)
	s.T.Log("request", request, "result", err)
}

func TestAcknowledgedWriteIsAlwaysOnTwoDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*fixture.SeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{LogRetentionBytes: fixture.SmallLogRetentionBytes})
				f.AddStore()
				s := &copyScenario{Fixture: f, random: rand.New(rand.NewPCG(seed, 0)), endFaultByName: map[string]func(){}}
				importCount := int(seed+1) % 4 * 8
				if importCount > 0 {
					require.NoError(t, admin.New(f.Client).BeginRestore(f.Ctx, admin.RestoreOptions{BackupID: importID, MetadataTable: "metadata"}))
				}
				f.StartTask(func(ctx context.Context) { s.writeRows(ctx, importCount) })
				time.Sleep(time.Second)
				for range 12 {
					for _, takeStep := range []func(){s.changeFault, s.changeShard} {
						takeStep()
						time.Sleep(2 * time.Second)
						s.requireTwoCopies()
					}
				}
				require.NotEmpty(t, s.acknowledgedRows)
			})
		})
	}
}
