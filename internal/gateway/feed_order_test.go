package gateway

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

// startFeedProxy returns a client whose POST requests pass through beforePost, and the handler behind it.
func (f *rollbackFixture) startFeedProxy(beforePost func(*http.Request)) (*api.Client, http.Handler) {
	var current currentService
	current.Store(f.service)
	handler := newHandler(&current, accessPolicy{}, newRequestMetrics(nil), f.service.logger)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		if incoming.Method == http.MethodPost {
			beforePost(incoming)
		}
		handler.ServeHTTP(writer, incoming)
	}))
	f.t.Cleanup(server.Close)
	gateway, err := api.NewClient(server.URL)
	require.NoError(f.t, err)
	return gateway, handler
}

// Failure: a proxy delivers a copy of a request after its call has returned, which undoes a later call.
func TestLateCopyOfFeedRequestChangesNothing(t *testing.T) {
	f, ctx := startRollbackFixture(t, 1), t.Context()
	posted := make(chan *http.Request, 100)
	gateway, handler := f.startFeedProxy(func(incoming *http.Request) { posted <- incoming.Clone(ctx) })
	describeFeeds := func() (descriptions []admin.Feed) {
		listed, err := gateway.ListFeeds(ctx)
		require.NoError(t, err)
		for _, feed := range listed.Feeds {
			descriptions = append(descriptions, admin.Feed{Checkpoint: feed.Checkpoint, MaxLagMilliseconds: feed.MaxLagMilliseconds})
		}
		return descriptions
	}
	var copies []*http.Request
	requireCopiesChangeNothing := func(_ any, err error) {
		t.Helper()
		require.NoError(t, err)
		copies = append(copies, <-posted)
		expected := describeFeeds()
		for _, lateCopy := range copies {
			handler.ServeHTTP(httptest.NewRecorder(), lateCopy.Clone(ctx))
			require.Equal(t, expected, describeFeeds(), "after %s", lateCopy.URL)
		}
	}
	early := f.createCheckpoint()
	requireCopiesChangeNothing(gateway.CreateFeed(ctx, "feed", time.Hour))
	requireCopiesChangeNothing(gateway.CreateFeed(ctx, "feed", 2*time.Hour))
	requireCopiesChangeNothing(gateway.AcknowledgeFeed(ctx, "feed", f.createCheckpoint()))
	requireCopiesChangeNothing(gateway.DeleteFeed(ctx, "feed"))
	requireCopiesChangeNothing(gateway.CreateFeedAt(ctx, "feed", 0, early))
	require.Len(t, describeFeeds(), 1)

	for _, invalidTimestamp := range []string{"text", "9000000000000000000"} {
		deletion, recorder := copies[3].Clone(ctx), httptest.NewRecorder()
		deletion.Header.Set(api.HeaderCallTimestamp, invalidTimestamp)
		handler.ServeHTTP(recorder, deletion)
		require.Equal(t, http.StatusBadRequest, recorder.Code)
	}
}

func TestFeedCreationIsRepeatedAfterConcurrentDeletion(t *testing.T) {
	f := startRollbackFixture(t, 1)
	deleteOtherFeed := sync.OnceValue(func() error {
		_, err := admin.New(f.service.cluster).DeleteFeed(t.Context(), "other")
		return err
	})
	gateway, _ := f.startFeedProxy(func(*http.Request) { _ = deleteOtherFeed() })
	_, err := gateway.CreateFeed(t.Context(), "feed", 0)
	require.NoError(t, err)
	require.NoError(t, deleteOtherFeed())
}
