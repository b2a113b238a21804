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

func TestOtherTombstonesDoNotFollowTheirPageInParquet(t *testing.T) {
	fetchTime := time.Unix(1, 1)
	for _, tombstone := range []crawl.Change{{DeletionReason: crawl.DeletionBlocked}, {DeletionReason: crawl.DeletionNonHTML}, {Revision: 1}} {
		tombstone.FetchedAt, tombstone.Kind = fetchTime, crawl.KindDeleted
		record, _ := newPageRecord(&tombstone)
		require.Equal(t, fetchTime.UnixMicro(), record.FetchedAt, "%+v", tombstone)
	}
}
