package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

// publishMetrics is called once the store serves.
func (s *store) publishMetrics(heartbeats *heartbeater) {
	s.node.Monitor.AddSource(s.events.ReadMetrics)
	s.node.Monitor.AddSource(func(scrape monitor.Scrape) {
		now := time.Now()
		s.readReplicaMetrics(scrape, now, heartbeats.startTime)
		s.dispatcher.ReadMetrics(scrape, now, &heartbeats.watermarks.History, heartbeats.getLeaderlessSince())
	})
	s.node.Monitor.SetReadinessCheck(heartbeats.checkServing)
}

func (s *store) readReplicaMetrics(scrape monitor.Scrape, now, startTime time.Time) {
	replicas := s.replicas.ListReplicas()
	var byteCount, unflushedBytes int64
	var maxRunCount int
	var safePointAge time.Duration
	for _, r := range replicas {
		status := r.Storage.Tree.GetStatus()
		byteCount, maxRunCount = byteCount+status.Total.ByteCount, max(maxRunCount, status.RunCount)
		unflushedBytes += status.Unflushed.ByteCount
		safePointTime := startTime
		if safePoint := r.GetState().SafePoint; safePoint != 0 {
			safePointTime = pb.GetTimestampTime(safePoint)
		}
		safePointAge = max(safePointAge, now.Sub(safePointTime))
	}
	scrape.AddGauge("store_replicas", "Replicas on the store.", float64(len(replicas)))
	scrape.AddGauge("store_leaders", "Shards that the store leads.", float64(len(s.leaders.ListLeaders())))
	scrape.AddGauge("store_leaderless_replicas", "Replicas without a recent message from a leader.", float64(countLeaderless(replicas)))
	scrape.AddGauge("store_data_bytes", "Size of all replicas before compression.", float64(byteCount))
	scrape.AddGauge("store_max_sorted_runs", "Sorted runs of the subrange that has the most.", float64(maxRunCount))
	s.engine.ReadMetrics(scrape, unflushedBytes)
	scrape.AddGauge("store_prewrite_bytes", "Size of the prewrites being served.", float64(s.admission.GetWriteBytes()))
	scrape.AddGauge("store_safe_point_age_seconds", "Age of the oldest safe point of a replica, or else the uptime.", safePointAge.Seconds())
}
