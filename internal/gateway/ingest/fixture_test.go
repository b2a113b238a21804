package ingest

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/linkindex"
)

const writeLatency = 2 * time.Millisecond

var (
	testSchedule = pacing.NewSchedule(time.Second)
	largeLimits  = Limits{AdmissionBytes: 1 << 30, MaxQueuedBytes: 1 << 30, MaxRequestBytes: 1 << 30, WriteTimeout: 10 * time.Second, RetryTimeout: 5 * time.Second}
	smallLimits  = Limits{AdmissionBytes: 6000, MaxQueuedBytes: 10_000, MaxRequestBytes: 4000, MaxBlockedBytes: 8000, WriteTimeout: 10 * time.Second, RetryTimeout: 5 * time.Second}
)

// fixture is a batcher and its cluster, on the virtual clock of package synctest.
type fixture struct {
	*Batcher
	t      *testing.T
	cancel context.CancelCauseFunc

	clusterMutex sync.Mutex
	// The write of a page in the domain "org" returns fault(ctx), if that is set.
	fault       func(context.Context) error
	sentBatches []sentBatch
}

type sentBatch struct {
	sendTime time.Time
	isPaced  bool
}

// runBatcherTest also checks that test leaves no capacity charged.
func runBatcherTest(t *testing.T, limits Limits, test func(*testing.T, *fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		f := &fixture{t: t, cancel: cancel}
		f.Batcher = NewBatcher(ctx, Config{
			Limits: limits, SubmitPages: f.submitPages, Expansion: NewExpansionWindow(ctx, nil, nil), GetSchedule: func() pacing.Schedule { return testSchedule },
			GetRankingLag: func() time.Duration { return 0 },
			FindShardID:   func(row string) uint64 { return 1 + uint64(strings.Count(row, "org")) },
		})
		defer f.WaitForBatches()
		defer cancel(nil)
		test(t, f)
		synctest.Wait()
		require.Zero(t, f.getStatus().QueuedBytes)
		require.True(t, f.capacity.TryAcquire(limits.MaxQueuedBytes))
		require.NoError(t, f.CheckAdmission())
	})
}

func (f *fixture) submitPages(ctx context.Context, options client.WriteOptions, versions []linkindex.Version, report func([]linkindex.PageResult)) {
	f.clusterMutex.Lock()
	f.sentBatches = append(f.sentBatches, sentBatch{time.Now(), options.IsPaced})
	fault, timestamp := f.fault, client.Timestamp(len(f.sentBatches))
	f.clusterMutex.Unlock()
	time.Sleep(writeLatency)
	var writes sync.WaitGroup
	for index, version := range versions {
		writes.Go(func() {
			result := linkindex.PageResult{Index: index, Timestamp: timestamp, IsWritten: true}
			if fault != nil && strings.Contains(version.GetURL(), ".org/") {
				result.Err = fault(ctx)
			}
			report([]linkindex.PageResult{result})
		})
	}
	writes.Wait()
}

func (f *fixture) setFault(fault func(context.Context) error) {
	f.clusterMutex.Lock()
	defer f.clusterMutex.Unlock()
	f.fault = fault
}

func failWith(err error) func(context.Context) error {
	return func(context.Context) error { return err }
}

func blockUntilDone(ctx context.Context) error {
	<-ctx.Done()
	return context.Cause(ctx)
}

func (f *fixture) getStatus() (status api.IngestStatus) {
	f.AddToStatus(&status)
	return status
}

// sendRequest submits tombstones for pageCount pages of each host.
func (f *fixture) sendRequest(pageCount int, hosts ...string) error {
	submission, err := f.NewSubmission(context.Background(), -1)
	if err != nil {
		return err
	}
	defer submission.EndInput()
	for index := range pageCount * len(hosts) {
		url := fmt.Sprintf("http://%s/%d", hosts[index%len(hosts)], index)
		version, err := linkindex.NewVersion(&crawl.Change{URL: url, FetchedAt: time.Unix(1, 0), Kind: crawl.KindDeleted})
		assert.NoError(f.t, err)
		if err := submission.SubmitPage(context.Background(), version); err != nil {
			return err
		}
	}
	outcome, err := submission.WaitForPages(context.Background())
	if err == nil {
		assert.EqualValues(f.t, pageCount*len(hosts), outcome.Committed)
	}
	return err
}

// startRequest returns once the request is blocked.
func (f *fixture) startRequest(pageCount int, hosts ...string) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f.sendRequest(pageCount, hosts...) }()
	synctest.Wait()
	return result
}

func requireOverloaded(t *testing.T, err error) {
	t.Helper()
	var failure *api.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, api.CodeOverloaded, failure.Code)
}

func (f *fixture) startSubmission() *Submission {
	submission, err := f.NewSubmission(context.Background(), -1)
	assert.NoError(f.t, err)
	return submission
}
