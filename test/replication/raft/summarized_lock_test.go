package raft

import (
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: the new leader lacks the versions or the locks that it kept encoded as a follower.
func TestNewLeaderHasTheBatchesThatItNeverDecoded(t *testing.T) { runSummarizedCommits(t, false) }

// Failure: the checksums differ, because only the leader keeps a lock compressed.
func TestReplicasAreEqualWhileACompressedLockIsHeld(t *testing.T) { runSummarizedCommits(t, true) }

// runSummarizedCommits changes the leader while one transaction is released and another is locked.
// A comparison of the replicas before that decodes both.
func runSummarizedCommits(t *testing.T, comparesReplicas bool) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount = 200
		f := fixture.Start(t, clustertest.Options{})
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		summaryCount := f.CountMessages(func(m fixture.Message) bool {
			return m.HasCommand(func(command *pb.Command) bool {
				return slices.ContainsFunc(command.GetLocking().GetLocks(), func(record *pb.LockRecord) bool { return record.Summary != nil })
			})
		})
		buildRow := func(prefix string, index int) string {
			return fmt.Sprintf("%s/%s\x00%08x/a-repeated-suffix", fixture.LeftRow, prefix, crc32.ChecksumIEEE([]byte{byte(index)}))
		}
		commitRows := func(prefix string) {
			_, err := f.Client.Update(f.Ctx, func(transaction client.ReadWriter) error {
				for index := range rowCount {
					transaction.Set(client.Key{Table: fixture.TableName, Row: buildRow(prefix, index), Column: fixture.PlainColumn}, []byte(prefix))
				}
				return nil
			})
			require.NoError(t, err)
		}
		requireRows := func(prefix string) {
			for index := range rowCount {
				require.Equal(t, prefix, f.GetCell(buildRow(prefix, index)), "row %d", index)
			}
		}
		commitRows("released")
		requireRows("released")
		resumeResolves := f.AddFilter(func(m fixture.Message) bool { return m.Request.GetResolve() != nil })
		defer resumeResolves()
		commitRows("locked")
		require.Positive(t, summaryCount.Load())
		if comparesReplicas {
			mismatches, err := admin.New(f.Client).CompareReplicas(f.Ctx)
			require.NoError(t, err)
			require.Empty(t, mismatches)
		}

		f.TransferLeader(fixture.LeftRow, f.StoreNodes[1])
		requireRows("locked")
		requireRows("released")
		f.Workload.VerifyReplicas()
	})
}
