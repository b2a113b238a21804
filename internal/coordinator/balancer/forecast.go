package balancer

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A cluster with more than maxForecastBytes in all its shards has better samples than a forecast.
	// Its load does not count: that of starting processes can exceed any limit, and predicts nothing.
	maxForecastBytes = 64 << 20
	// For forecastLifetime after the layout of a forecast, those of the other partitions of a load are ignored.
	forecastLifetime = time.Minute
)

// forecastState has the last forecast that the balancer has accepted.
type forecastState struct {
	mutex sync.Mutex
	// pending is nil once the planner has it.
	pending      *placement.Sample
	isInProgress bool
	expiryTime   time.Time
}

// AddForecast serves pb.CoordinatorServer.ForecastRows.
func (b *Balancer) AddForecast(forecast *pb.RowForecast) *pb.ForecastStatus {
	storeCount, f := b.countStoresForForecast(), &b.forecast
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isInProgress || storeCount == 0 || time.Now().Before(f.expiryTime) {
		return &pb.ForecastStatus{IsInProgress: f.isInProgress}
	}
	if len(forecast.LoadRows) == 0 || len(forecast.ByteRows) == 0 {
		return &pb.ForecastStatus{StoreCount: uint32(storeCount)}
	}
	slices.SortFunc(forecast.LoadRows, bytes.Compare)
	slices.SortFunc(forecast.ByteRows, bytes.Compare)
	f.pending, f.isInProgress = &placement.Sample{LoadRows: forecast.LoadRows, ByteRows: forecast.ByteRows}, true
	return &pb.ForecastStatus{IsInProgress: true}
}

// countStoresForForecast returns zero if the cluster has data, or if every store has every row.
func (b *Balancer) countStoresForForecast() int {
	var byteCount int64
	for _, status := range b.stores.ListShardStatuses(nil, math.MaxInt) {
		byteCount += status.Report.ByteCount
	}
	live := slices.DeleteFunc(b.stores.ListPlacementStores(), func(store placement.Store) bool { return store.State != placement.StoreLive })
	if byteCount > maxForecastBytes || len(live) <= b.replicaCount {
		return 0
	}
	return len(live)
}

// planForecast precedes each call of Plan.
func (b *Balancer) planForecast() {
	f, now := &b.forecast, time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.pending != nil {
		b.term.Logger.Info("rebalancing shards", "cause", "a sample of the first load")
		b.planner.SetForecast(now, *f.pending)
		f.pending = nil
	}
	if f.isInProgress {
		f.isInProgress, f.expiryTime = b.planner.HasForecast(), now.Add(forecastLifetime)
	}
}
