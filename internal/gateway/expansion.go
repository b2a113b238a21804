package gateway

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// The stores limit the backlog in pages, but a page of a few kilobytes can expand to
// megabytes of rows, as those of a crawler trap do. So what pages expand to beyond an
// ordinary size passes a window of its own, from their admission until they are indexed.
const (
	// ordinaryExpandedBytes covers about 200 links. Such pages never wait for the window.
	ordinaryExpandedBytes = 32 << 10
	// minExpansionWindowBytes lets one of the largest pages commit while another is indexed.
	minExpansionWindowBytes = 2 * crawl.MaxLinkBytesPerPage
)

// admitExpansion waits until the workers can take version. The caller must pass finish the
// timestamp at which version is committed, or zero if it has failed.
func (s *service) admitExpansion(ctx context.Context, version linkindex.Version) (finish func(client.Timestamp), err error) {
	excessBytes := int64(version.CountExpandedBytes() - ordinaryExpandedBytes)
	if excessBytes <= 0 {
		return func(client.Timestamp) {}, nil
	}
	admitted, err := s.expansion.admitRequest(ctx, excessBytes)
	if _, isRefused := errors.AsType[*api.Error](err); isRefused {
		return nil, newError(api.CodeOverloaded, "page %.200s has %d bytes of links, and earlier large pages were not indexed within %s",
			version.GetURL(), version.CountExpandedBytes(), bulkWaitTimeout)
	} else if err != nil {
		return nil, err
	}
	return func(commitTimestamp client.Timestamp) {
		admitted.commitTimestamp = commitTimestamp
		s.expansion.finishRequest(admitted)
	}, nil
}
