package importing

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

// Config has the dependencies of an Importer.
type Config struct {
	NodeID    uint64
	Engine    *storage.Engine
	Replicas  *replica.Set
	Admission *admission.Controller
	Router    *routing.Router
}

// Importer serves the imports of one store.
type Importer struct {
	Config
	ctx context.Context
	// buildSlots bounds the groups whose files are being built.
	buildSlots    chan struct{}
	cleanupSignal chan struct{}

	mutex  sync.Mutex
	shards map[*leader.Leader]*shardImporter
}

// New returns an importer whose background work ends with ctx.
func New(ctx context.Context, config Config) *Importer {
	return &Importer{
		Config: config, ctx: ctx, buildSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
		cleanupSignal: make(chan struct{}, 1), shards: map[*leader.Leader]*shardImporter{},
	}
}

// ImportRows returns once the rows of command are committed in the shard of l.
func (i *Importer) ImportRows(l *leader.Leader, c leader.Call, command *pb.ImportCommand) error {
	rows, err := rowcodec.DecodeImport(command, c.Start, c.End)
	if err != nil {
		return pb.NewFailure(pb.Failure_INVALID, "import: %v", err)
	}
	if err := i.checkTimeline(c.Context, command.GetTimelineId()); err != nil {
		return err
	}
	if hasEffect, _ := replica.CheckImport(l.Replica.GetState(), command); !hasEffect {
		// A deposed leader may not know that the import has begun.
		if err := l.ConfirmLeadership(); err != nil {
			return err
		}
		if hasEffect, err := replica.CheckImport(l.Replica.GetState(), command); !hasEffect {
			return err
		}
	}
	added := request{command, rows}
	reservation, err := i.admitRequest(c, added.countBytes())
	if err != nil {
		return err
	}
	defer reservation.Release()
	return i.getShardImporter(l).commitRequest(added)
}

func (i *Importer) admitRequest(c leader.Call, byteCount int64) (admission.Reservation, error) {
	for {
		reservation, err := i.Admission.Admit(admission.Request{Class: admission.Bulk, ByteCount: byteCount})
		if !errors.Is(err, pb.ErrPending) || time.Now().After(c.Deadline) || rpc.Sleep(c.Context, admission.RetryDelay) != nil {
			return reservation, err
		}
	}
}

func (i *Importer) getShardImporter(l *leader.Leader) *shardImporter {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.shards[l] == nil {
		i.shards[l] = &shardImporter{leader: l, engine: i.Engine, buildSlots: i.buildSlots, replicator: newReplicator(i, l)}
		context.AfterFunc(l.Context, func() {
			i.mutex.Lock()
			defer i.mutex.Unlock()
			delete(i.shards, l)
		})
	}
	return i.shards[l]
}
