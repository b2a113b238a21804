package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/linkindex"
)

// All that a gateway knows of a cluster is in one service, which it discards when another
// cluster takes the coordinators' addresses. Within a cluster, a timestamp below the ID of
// the index, linkindex.Index.GetCreationTimestamp, belongs to an earlier history. Every
// timestamp and read brings that ID up to date, so a handler compares after one of those.

// confirmationTimeout bounds the wait of /v1/ready for the coordinators. It is below the
// shortest common timeout of a health check, which is the 1 s of Kubernetes.
const confirmationTimeout = 750 * time.Millisecond

var errIndexNotOpen = errors.New("gateway is starting: the index is not open yet; that needs a quorum of the coordinators and of the stores, and in a new cluster --replicas stores")

// currentService holds the service of the present cluster. Until the index is open, that
// has only a client.
type currentService struct{ atomic.Pointer[service] }

func (s *service) isOpen() bool { return s != nil && s.index != nil }

// canServePath reports whether the route with path can run. Before the index is open, status shows what
// it waits for, once a coordinator has answered, and declare-lost may end that wait.
func (s *service) canServePath(path string) bool {
	return s.isOpen() || path == declareLostPath || (path == statusPath && s != nil && sealed.GetContent(s.cluster).GetRouter().GetClusterID() != 0)
}

// serveCluster opens the index of cluster, and serves it until ctx ends.
func (c *currentService) serveCluster(ctx, running context.Context, cluster *client.Client, limits ingestLimits, enablesRankingViews bool, logger *slog.Logger) error {
	index, err := linkindex.OpenForQueries(ctx, cluster, logger)
	if err != nil {
		return err
	}
	// A new index then has complete views from its first request on. runSchemaUpgrades repeats a call that fails.
	configureContext, cancel := context.WithTimeout(ctx, configureTimeout)
	_ = index.ConfigureRankingViews(configureContext, enablesRankingViews)
	cancel()
	// Each snapshot that an earlier run of this gateway returned from a wait was stable in all
	// shards. A floor at the present would make queries wait for the lock of a dead writer.
	if err := cluster.AdvanceViews(ctx); err != nil {
		return err
	}
	s := newService(ctx, running, cluster, index, index.GetCreationTimestamp(), limits, logger)
	c.Store(s)
	logger.Info("gateway is ready", "index_id", index.GetCreationTimestamp())
	var background sync.WaitGroup
	background.Go(func() { s.runSchemaUpgrades(ctx, enablesRankingViews) })
	background.Go(func() { index.FollowRankingWatermark(ctx) })
	background.Go(func() { index.MaintainBlocks(ctx, logger) })
	background.Wait()
	s.ingest.WaitForBatches()
	if errors.Is(context.Cause(ctx), client.ErrClusterReplaced) {
		logger.Warn("opening the index again", "error", context.Cause(ctx))
	}
	return context.Cause(ctx)
}

func (c *currentService) checkOpen() error {
	if !c.Load().isOpen() {
		return errIndexNotOpen
	}
	return nil
}

func (c *currentService) readMetrics(scrape monitor.Scrape) {
	if s := c.Load(); s.isOpen() {
		s.readIngestMetrics(scrape)
	}
}

// handleReady succeeds without the coordinators too, because default queries do.
func (s *service) handleReady(ctx context.Context, _ *request) (any, error) {
	if s.isStopping.Load() {
		return nil, errShuttingDown
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	_, err := s.cluster.AllocateTimestamp(ctx)
	if errors.Is(err, client.ErrClusterReplaced) {
		return nil, err
	}
	return api.ReadyResponse{IndexID: s.index.GetCreationTimestamp(), IsConfirmed: err == nil}, nil
}
