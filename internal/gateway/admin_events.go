package gateway

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/base/sealed"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// eventWaitTimeout is how long a request waits for each of its two records. An attempt
	// continues in the background for eventRecordTimeout.
	eventWaitTimeout   = 500 * time.Millisecond
	eventRecordTimeout = 5 * time.Minute
	// maxPendingEventCount bounds those attempts.
	maxPendingEventCount = 1024

	initialLoadEventKind = "initial-load"
)

// eventKindsByPath has the exceptions to getEventKind. An empty kind is not recorded.
var eventKindsByPath = map[string]string{
	"/v1/repair": "verify", "/v1/feeds/create": "feed", "/v1/feeds/delete": "feed", "/v1/restore/finish": "restore",
	"/v1/backup/plan": "", "/v1/initial-load/derive": "",
}

// getEventKind returns the command of an admin request, or "" if it only reads. A request with a
// body or a cursor is a later step of its command.
func (r *route) getEventKind(incoming *request) string {
	if kind, isListed := eventKindsByPath[r.path]; isListed {
		return kind
	}
	if r.scope != security.ScopeAdmin || r.method == http.MethodGet || (r.takesBody() && incoming.ContentLength != 0) || incoming.parameters.Get("after")+incoming.parameters.Get("cursor") != "" {
		return ""
	}
	// The partitions of a load poll. handleAdvanceLoad records the request that completes it.
	if r.getCommandName() == initialLoadEventKind && (!isFirstLoadPartition(incoming) || incoming.parameters.Has("input_id")) {
		return ""
	}
	isLaterRevertStep := r.path == "/v1/revert" && incoming.parameters.Has("snapshot")
	if isDryRun, _ := incoming.getBool("dry_run"); isDryRun || isLaterRevertStep {
		return ""
	}
	return r.getCommandName()
}

func (r *route) getCommandName() string {
	name, _, _ := strings.Cut(strings.TrimPrefix(r.path, "/v1/"), "/")
	return name
}

// listEventKinds returns every kind that the event log can have, sorted.
func listEventKinds() []string {
	kinds := pb.ListCoordinatorEventKinds()
	for _, r := range listRoutes() {
		if kind := eventKindsByPath[r.path]; kind != "" {
			kinds = append(kinds, kind)
		} else if r.scope == security.ScopeAdmin && r.method != http.MethodGet {
			kinds = append(kinds, r.getCommandName())
		}
	}
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

// beginRequestEvent records the start of a request, so that one whose gateway fails is listed too. The
// returned function records its end, and failure unless that is nil.
func (s *service) beginRequestEvent(kind string, incoming *request) (finishEvent func(failure *api.Error)) {
	message := incoming.URL.Path
	for _, name := range slices.Sorted(maps.Keys(incoming.parameters)) {
		if name != "timeout" {
			message += " " + name + "=" + incoming.parameters.Get(name)
		}
	}
	startTime := time.Now()
	event := &pb.Event{
		Id: nonce.New(), TimeMs: startTime.UnixMilli(), Kind: kind, IsRequest: true, IsUnfinished: true,
		TokenName: limitEventText(incoming.tokenName), Message: limitEventText(message) + " from " + incoming.RemoteAddr,
	}
	s.recordEvent(event.CloneVT())
	return func(failure *api.Error) {
		if event.IsUnfinished, event.DurationMs = false, time.Since(startTime).Milliseconds(); failure != nil {
			event.Error = limitEventText(failure.Message)
		}
		s.recordEvent(event)
	}
}

// limitEventText returns a prefix of text that is a valid protobuf string.
func limitEventText(text string) string {
	return fmt.Sprintf("%.1000s", strings.ToValidUTF8(text, "\uFFFD"))
}

func (s *service) recordEvent(event *pb.Event) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer s.pendingEventCount.Add(-1)
		router := sealed.GetContent(s.cluster).GetRouter()
		ctx, cancel := context.WithTimeout(router.GetContext(), eventRecordTimeout)
		defer cancel()
		err := fmt.Errorf("%d events are waiting for the coordinators", maxPendingEventCount)
		if s.pendingEventCount.Add(1) <= maxPendingEventCount {
			_, err = routing.CallCoordinator(ctx, router, pb.CoordinatorClient.RecordEvent, event)
		}
		if err != nil {
			s.logger.Warn("admin request was not recorded", "request", event.Message, "token_name", event.TokenName, "error", err)
		}
	}()
	select {
	case <-done:
	case <-time.After(eventWaitTimeout):
	}
}
