package linkindex

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
	"github.com/cutwater/cutwater/linkindex/internal/initialload"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

type (
	// LoadStatus tells one partition of an InitialLoad what to do next.
	LoadStatus = initialload.Status
	// LoadCursor is a range of pages whose views an InitialLoad has yet to derive.
	LoadCursor = initialload.Cursor
)

// InitialLoad is one partition of a load that fills an empty cluster without transactions. The cluster
// serves nothing until that is complete. Package initialload has its stages. Any call may be repeated.
type InitialLoad struct {
	index *Index
	load  *initialload.Load
}

// NewInitialLoad sends no request.
func (x *Index) NewInitialLoad(partition client.Partition) InitialLoad {
	return InitialLoad{x, initialload.New(x.cluster, x.metadata, x.ranking, partition)}
}

// NewRestoreOptions describes the restore of backupID into an index that has no page and no block.
func NewRestoreOptions(backupID string) admin.RestoreOptions {
	return initialload.NewRestoreOptions(backupID)
}

// RunStep calls step with a load whose calls belong to attempt, which is that of the last LoadStatus.
// It fails with admin.ErrRestoreRefused if the cluster has been replaced or rolled back since.
func (l InitialLoad) RunStep(ctx context.Context, attempt admin.ImportAttempt, step func(InitialLoad) error) error {
	return l.load.RunStep(ctx, attempt, func(load *initialload.Load) error { return step(InitialLoad{l.index, load}) })
}

// GetTargetID is equal in all loads whose calls of ImportPages may be merged.
func (l InitialLoad) GetTargetID() string { return l.load.GetTargetID() }

// Advance begins or continues the load. inputID is empty until all ImportPages calls of the partition
// have succeeded. It fails with admin.ErrRestoreRefused if the cluster has data or another import.
func (l InitialLoad) Advance(ctx context.Context, inputID string) (LoadStatus, error) {
	return l.load.Advance(ctx, inputID)
}

// maxParallelImports bounds the concurrent rounds of one ImportPages call. A store waits for further
// imports before it commits them together, so sequential rounds are slow.
const maxParallelImports = 1024

// ImportPages stores versions in the stage "input". Their winners are chosen across all partitions.
func (l InitialLoad) ImportPages(ctx context.Context, versions []Version) error {
	rounds, err := listImportRounds(listCellVersions(versions))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelImports)
	for _, round := range rounds {
		group.Go(func() error {
			return l.load.ImportCandidates(ctx, func(writer client.ReadWriter) error {
				for _, version := range round {
					if !schema.IsRevokingRecord(version.value) {
						writer.Set(client.Key{Table: schema.PageTable, Row: version.row, Column: version.getColumn()}, version.value)
						continue
					}
					record, err := schema.DecodeNotModifiedRecord(version.value)
					if err != nil {
						return err
					}
					schema.SetRestoredRecord(writer, version.row, record)
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// listImportRounds returns groups with at most one version of each cell. The first has the winners. The
// others have the live pages and redirects that lose, since a digest in another batch may identify one.
func listImportRounds(versions []Version) ([][]Version, error) {
	_, winners, err := selectWinners(versions)
	if err != nil {
		return nil, err
	}
	rounds, isWinner := [][]Version{make([]Version, len(winners))}, make([]bool, len(versions))
	for index, versionIndex := range winners {
		rounds[0][index], isWinner[versionIndex] = versions[versionIndex], true
	}
	loserCountByRow := map[string]int{}
	for index, version := range versions {
		if isWinner[index] || version.IsDeletion() || version.getColumn() != schema.SourceColumn {
			continue
		}
		loserCountByRow[version.row]++
		roundIndex := loserCountByRow[version.row]
		if roundIndex == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[roundIndex] = append(rounds[roundIndex], version)
	}
	return rounds, nil
}

// DeriveViews advances a cursor of the stage "views" by one batch. next is nil at the end of its range.
func (l InitialLoad) DeriveViews(ctx context.Context, cursor LoadCursor) (next *LoadCursor, pageCount int, _ error) {
	return l.load.DeriveViews(ctx, cursor)
}

// forecastPageReadCount is for the changes of a page that together write as many rows as its first
// version. Each reads the source version and the indexed one, and the bases of their patches.
// The other half stands for their conditional writes.
const forecastPageReadCount = 16

// ForecastPages adds the rows that versions and their views would have to forecast. It omits the
// versions after those that would fill a transaction.
func (x *Index) ForecastPages(ctx context.Context, forecast *admin.Forecast, versions []Version) error {
	state, err := x.ranking.GetState(ctx)
	if err != nil {
		return err
	}
	deriveViews := func(writer client.ReadWriter) error {
		deriver := indexer.NewDeriver(writer, x.metadata.GetDomains(), state.Phase.IsEnabled())
		defer deriver.Flush()
		for _, version := range versions {
			if version.getColumn() != schema.SourceColumn || deriver.CountBytes() > schema.MaxBatchWriteBytes {
				continue
			}
			source := client.Cell{Key: client.Key{Table: schema.PageTable, Row: version.row, Column: schema.SourceColumn}, Value: version.value, Timestamp: admin.ImportTimestamp, Exists: true}
			writer.Set(source.Key, source.Value)
			forecast.AddReads(source.Key, forecastPageReadCount)
			if err := deriver.AddPage(source); err != nil {
				return err
			}
		}
		return nil
	}
	return forecast.AddWrites(func(writer client.ReadWriter) error {
		return x.ranking.ForecastWrites(ctx, forecast, writer, deriveViews)
	})
}
