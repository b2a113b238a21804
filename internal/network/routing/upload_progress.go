package routing

import (
	"cmp"
	"context"
)

type uploadObserverKey struct{}

// WithUploadObserver returns a context whose requests to stores call onProgress, which
// must not block, several times a second while they wait for the bandwidth of the link to a store that
// responds. A stream sends in order, so that wait ends under any load. A call stops reporting after as
// many attempts as its shard has members, or after a PENDING response.
func WithUploadObserver(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, uploadObserverKey{}, onProgress)
}

// WithoutUploadObserver returns the context for retries whose number is unlimited. Their uploads
// are no progress.
func WithoutUploadObserver(ctx context.Context) context.Context {
	if ctx.Value(uploadObserverKey{}) == nil {
		return ctx
	}
	return context.WithValue(ctx, uploadObserverKey{}, nil)
}

// reportUploadProgress runs at each silence check that follows a sign of life. The caller holds the
// mutex of the storeClient.
func (s *storeStream) reportUploadProgress() {
	if s.getUploadState == nil {
		return
	}
	// In this order, upload.WrittenBytes includes the request with sentID.
	sentID := s.sentID.Load()
	upload := s.getUploadState()
	for id, e := range s.pending {
		isUploading := upload.IsBusy
		if id <= sentID {
			// A send buffer that has grown on a fast link holds many seconds of a slow one.
			e.endOffset = cmp.Or(e.endOffset, upload.WrittenBytes)
			isUploading = upload.AcknowledgedBytes < e.endOffset
		}
		if !isUploading {
			continue
		}
		if onProgress, exists := e.ctx.Value(uploadObserverKey{}).(func()); exists {
			onProgress()
		}
	}
}
