package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	engineDirectoryName = "data"

	// Beside the keyspaces of package mvcc, the engine has two keyed by shard ID.
	keyspaceState     = 's'
	keyspaceTombstone = 't'

	// The limits on the depth of level 0: compact, refuse ingest, stall all writes.
	// Links arrive in random order, so each compaction of level 0 rewrites all of
	// the next level. A deep level 0 makes that rare, and Bloom filters keep it cheap.
	l0CompactionDepth = 20
	l0OverloadDepth   = 45
	l0StopWritesDepth = 80

	// Values of minSeparatedValueBytes or more go to blob files, which compactions
	// do not rewrite until half of their content is garbage.
	minSeparatedValueBytes = 512
)

func encodeShardKey(keyspace byte, shardID uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyspace}, shardID)
}

func (s *store) newEngineOptions() *pebble.Options {
	memTableBytes := uint64(min(s.config.MemoryBytes/6, 1<<30))
	options := &pebble.Options{
		FS:                 s.FS,
		Comparer:           mvcc.Comparer,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// The Raft log is the write-ahead log. Each batch holds its shard's applied
		// index, and the log is truncated only up to what has been flushed.
		DisableWAL: true,
		// Memtables are charged to the cache.
		CacheSize:                   s.config.MemoryBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 3,
		// Pebble compares this threshold with twice the depth.
		L0CompactionThreshold:      2 * l0CompactionDepth,
		L0CompactionFileThreshold:  2000,
		L0StopWritesThreshold:      l0StopWritesDepth,
		LBaseMaxBytes:              int64(memTableBytes) * l0CompactionDepth,
		CompactionConcurrencyRange: func() (int, int) { return 1, max(runtime.GOMAXPROCS(0)/4, 2) },
		Logger:                     engineLogger{s.Logger},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.Fail(fmt.Errorf("data engine: %w", err)) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.Fail(fmt.Errorf("data engine is corrupt: %w", info.Details)) },
		},
	}
	// Without a WAL, an ingestion that is queued behind memtables is not durable.
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// Released locks and cleared notifications leave dense tombstones in ranges
	// that are almost never read, and reads are spread too thinly to earn a compaction.
	options.Experimental.TombstoneDenseCompactionThreshold = -1
	options.Experimental.ReadSamplingMultiplier = -1
	// Keys with one prefix are not only old versions, so their values stay with them.
	options.Experimental.SpanPolicyFunc = func([]byte) (pebble.SpanPolicy, []byte, error) {
		return pebble.SpanPolicy{DisableValueSeparationBySuffix: true}, nil, nil
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: minSeparatedValueBytes, MaxBlobReferenceDepth: 1000, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.5,
		}
	}
	options.TargetFileSizes[0] = 16 << 20
	for level := range options.Levels {
		options.Levels[level].BlockSize = 32 << 10
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.MinLZCompression }
		options.Levels[level].IndexBlockSize = 256 << 10
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
	}
	options.EnsureDefaults()
	return options
}

func (s *store) openEngine() (err error) {
	if s.engine, err = pebble.Open(s.GetPath(engineDirectoryName), s.newEngineOptions()); err != nil {
		return fmt.Errorf("open the data engine in %s: %w", s.DataDirectory, err)
	}
	return nil
}

// flushEngine makes every committed batch durable.
func (s *store) flushEngine() error {
	flushed, err := s.engine.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-s.ctx.Done():
		return multiraft.ErrStopped
	}
}

// startCompaction rewrites the data of a shard in the background.
func (s *store) startCompaction(shard *pb.ShardDescriptor) {
	s.tasks.Go(func() {
		if !acquireSlot(s.scanSlots, s.ctx.Done()) {
			return
		}
		defer func() { <-s.scanSlots }()
		// The engine reports a failed compaction through its event listener.
		_ = s.engine.Compact(s.ctx, mvcc.KeyspaceData.GetBound(shard.Start), mvcc.KeyspaceData.GetBound(shard.End), false)
	})
}

// readShardState returns nil if the shard has no state in reader. With
// isDurableOnly it ignores what has not been flushed.
func readShardState(reader pebble.Reader, shardID uint64, isDurableOnly bool) (state *pb.ShardState, err error) {
	key := encodeShardKey(keyspaceState, shardID)
	span := &pebble.IterOptions{LowerBound: key, UpperBound: mvcc.GetSuccessor(key), OnlyReadGuaranteedDurable: isDurableOnly}
	err = mvcc.VisitKeys(reader, span, func(_, value []byte) error {
		state = &pb.ShardState{}
		return state.UnmarshalVT(value)
	})
	return state, err
}

// visitShardKeys visits one of the keyspaces that are keyed by shard ID.
func (s *store) visitShardKeys(keyspace byte, visit func(shardID uint64, value []byte) error) error {
	span := &pebble.IterOptions{LowerBound: []byte{keyspace}, UpperBound: []byte{keyspace + 1}}
	return mvcc.VisitKeys(s.engine, span, func(key, value []byte) error { return visit(binary.BigEndian.Uint64(key[1:]), value) })
}

// checkEngineError stops the node after a failed read or write of its disk.
func (s *store) checkEngineError(err error) error {
	if err == nil {
		return nil
	}
	if !errors.Is(err, multiraft.ErrStopped) {
		s.Fail(fmt.Errorf("data engine: %w", err))
	}
	return errWrongStore
}

type engineLogger struct{ logger *slog.Logger }

func (l engineLogger) Infof(format string, arguments ...any) {
	l.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (l engineLogger) Errorf(format string, arguments ...any) {
	l.logger.Error(fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: the engine cannot continue.
func (l engineLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf("data engine: "+format, arguments...))
}
