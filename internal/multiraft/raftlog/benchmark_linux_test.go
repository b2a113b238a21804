package raftlog_test

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

// workload describes a stream of synced writes to groups with Zipf popularity.
type workload struct {
	name                                                  string
	groupCount, entryBytes, updateCount, entriesPerUpdate int
	writeCount, liveBytes                                 int
}

// BenchmarkWrite runs each workload once, so pass -benchtime=1x. It reports the
// process's CPU time, the bytes that the kernel charges it for writing, the
// latency of a synced Write, the final size of the directory and the time to
// open it again.
func BenchmarkWrite(b *testing.B) {
	for _, w := range []workload{
		{"lone-200B", 10, 200, 1, 1, 5000, 256 << 20},
		{"small-50B", 2000, 50, 200, 5, 6000, 128 << 20},
		{"medium-16KiB", 200, 16 << 10, 16, 1, 6000, 256 << 20},
		{"large-1MiB", 50, 1 << 20, 4, 1, 600, 256 << 20},
	} {
		b.Run(w.name, func(b *testing.B) {
			for b.Loop() {
				runWorkload(b, w)
			}
		})
	}
}

func runWorkload(b *testing.B, w workload) {
	directory := b.TempDir()
	log, err := raftlog.Open(vfs.Default, directory)
	require.NoError(b, err)
	startCPU, startDiskBytes := getResourceUsage(b)
	latencies := writeWorkload(b, log, w)
	require.NoError(b, log.Close())
	endCPU, endDiskBytes := getResourceUsage(b)

	entryCount := float64(w.writeCount * w.updateCount * w.entriesPerUpdate)
	payloadBytes := entryCount * float64(w.entryBytes)
	cpuMicroseconds := float64((endCPU - startCPU).Microseconds())
	slices.Sort(latencies)
	b.ReportMetric(cpuMicroseconds/entryCount, "cpu-us/entry")
	b.ReportMetric(cpuMicroseconds/payloadBytes*1e6, "cpu-us/MB")
	b.ReportMetric(float64(endDiskBytes-startDiskBytes)/payloadBytes, "written/payload")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(measureDirectory(b, directory))/(1<<20), "disk-MiB")

	start := time.Now()
	log, err = raftlog.Open(vfs.Default, directory)
	require.NoError(b, err)
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
	require.NoError(b, log.Close())
}

// writeWorkload returns the latency of each Write. Four times per w.liveBytes
// it truncates each group to where it was w.liveBytes ago. Group 0 is idle and
// is never truncated.
func writeWorkload(b *testing.B, log *raftlog.Log, w workload) []time.Duration {
	source := rand.NewChaCha8([32]byte{byte(time.Now().UnixNano())})
	random := rand.New(source)
	zipf := rand.NewZipf(random, 1.1, 10, uint64(w.groupCount-1))
	payload := make([]byte, 8<<20)
	_, err := source.Read(payload)
	require.NoError(b, err)
	term := new(uint64(1))
	lastIndexes := make([]uint64, w.groupCount+1)
	newUpdate := func(group uint64) raftlog.Update {
		update := raftlog.Update{ID: raftlog.ID{Group: group, Replica: 1}}
		update.HardState = &raftlog.HardState{Term: 1, Vote: 1, Commit: lastIndexes[group]}
		update.Entries = make([]*raftpb.Entry, w.entriesPerUpdate)
		for i := range update.Entries {
			lastIndexes[group]++
			data := payload[random.IntN(len(payload)-w.entryBytes):][:w.entryBytes]
			update.Entries[i] = &raftpb.Entry{Term: term, Index: new(lastIndexes[group]), Data: data}
		}
		return update
	}
	truncationInterval := w.liveBytes / 4 / (w.updateCount * w.entriesPerUpdate * w.entryBytes)
	var history [][]uint64
	var latencies []time.Duration
	updates := []raftlog.Update{newUpdate(0)}
	for i := 1; i <= w.writeCount; i++ {
		for range w.updateCount {
			updates = append(updates, newUpdate(1+zipf.Uint64()))
		}
		if i%truncationInterval == 0 {
			history = append(history, slices.Clone(lastIndexes))
			for group := 1; len(history) > 3 && group <= w.groupCount; group++ {
				updates = append(updates, raftlog.Update{
					ID:              raftlog.ID{Group: uint64(group), Replica: 1},
					TruncateThrough: history[len(history)-4][group],
				})
			}
		}
		start := time.Now()
		err := log.Write(updates, true)
		latencies = append(latencies, time.Since(start))
		require.NoError(b, err)
		updates = updates[:0]
	}
	return latencies
}

func getResourceUsage(b *testing.B) (cpu time.Duration, writtenBytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Oublock * 512
}

func measureDirectory(b *testing.B, directory string) (sizeBytes int64) {
	require.NoError(b, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			sizeBytes += info.Size()
		}
		return err
	}))
	return sizeBytes
}
