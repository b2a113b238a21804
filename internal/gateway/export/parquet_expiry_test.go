package export

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
)

func TestExpiryOfEarlierReleaseFollowsItsPageInParquet(t *testing.T) {
	page, _ := newPageRecord(&crawl.Change{FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive})
	tombstone, _ := newPageRecord(&crawl.Change{FetchedAt: time.Unix(1, 1), Kind: crawl.KindDeleted})
	require.Equal(t, page.FetchedAt+1, tombstone.FetchedAt)
}
