package protocol_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// The step stands for a gateway that pauses after it has checked its attempt.
func TestImportStepHasNoEffectInALaterTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		operator, backupID := admin.New(f.client), restoreOptions.BackupID
		require.NoError(t, operator.BeginRestore(f.ctx, restoreOptions))
		setCell := func(writer client.ReadWriter) error {
			writer.Set(parseKey("t:a"), []byte("stale"))
			return nil
		}
		err := operator.RunImportStep(f.ctx, restoreOptions, admin.ImportAttempt{}, func(fenced *admin.Client) error {
			nodes := slices.Concat(f.cluster.StoreNodes, f.cluster.CoordinatorNodes)
			for _, node := range nodes {
				node.Stop()
			}
			for _, node := range nodes {
				node.Memory = vfs.NewMem()
				node.Start()
			}
			require.NoError(t, operator.CheckRestore(f.ctx, restoreOptions))
			for _, err := range []error{
				fenced.AddRestoreRecord(f.ctx, restoreOptions, "receipt", ""), fenced.ImportCandidates(f.ctx, backupID, setCell),
				fenced.ImportBatch(f.ctx, backupID, 1, setCell), fenced.SealCandidates(f.ctx, backupID), fenced.FinishRestore(f.ctx, backupID, nil),
			} {
				require.ErrorContains(t, err, "a new timeline began")
			}
			return nil
		})
		require.ErrorIs(t, err, client.ErrUnavailable)
		records, err := operator.ListRestoreRecords(f.ctx, restoreOptions)
		require.NoError(t, err)
		require.Empty(t, records)
		require.Zero(t, f.client.GetHistoryStart())
		f.requireClosed("t:a")
	})
}

func TestImportBatchMayExceedTheLimitOfATransaction(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		operator, value := admin.New(f.client), make([]byte, 1<<20)
		require.NoError(t, operator.BeginRestore(f.ctx, restoreOptions))
		require.NoError(t, operator.ImportBatch(f.ctx, restoreOptions.BackupID, 1, func(writer client.ReadWriter) error {
			for range client.MaxTransactionBytes / len(value) {
				writer.Set(parseKey("t:a"), value)
			}
			writer.Set(parseKey("t:a"), []byte("last"))
			return nil
		}))
		require.NoError(t, operator.FinishRestore(f.ctx, restoreOptions.BackupID, nil))
		require.Equal(t, "last", f.getValue("t:a"))
	})
}

// A leader of v0.4.0 stores the step with its unknown fields, and hashes the candidates without the key.
func TestInitialLoadSendsCandidateKeyOnlyFromClusterVersion8(t *testing.T) {
	for _, version := range []uint32{migration.FirstClusterVersion, migration.ClusterVersion8} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{CoordinatorCount: 3}, grpc.WithChainUnaryInterceptor(func(
					ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
				) error {
					err := invoke(ctx, method, request, response, connection, options...)
					if identity, _ := response.(*pb.IdentifyResponse); identity.GetUsage().GetBuild() != nil {
						identity.Usage.Build.MaxClusterVersion = version
					}
					return err
				}))
				var hasSentKey atomic.Bool
				loader := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
					if request.GetRestore().GetCandidateKey() != 0 {
						hasSentKey.Store(true)
					}
					return nil
				}))
				require.NoError(t, admin.New(loader).BeginRestore(f.ctx, admin.RestoreOptions{BackupID: "load", MetadataTable: "metadata"}))
				require.Equal(t, version, loader.GetClusterVersion())
				require.Equal(t, version >= migration.ClusterVersion8, hasSentKey.Load())
			})
		})
	}
}
