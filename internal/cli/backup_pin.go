package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/backup"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// The pin of --retain-changes is a named feed. Each partition of a chain has its own, since one
// may fail while the others advance. All backups of one pin have the same retention, so the pin
// follows the newest by that much, and then keeps each of them for as long as it has promised.

// maxPinnedPartitionCount leaves room for a second chain among the named feeds.
const maxPinnedPartitionCount = 32

func getPinName(manifest *backup.Manifest) string {
	switch name := api.BackupPinPrefix + cmp.Or(manifest.PinID, manifest.ChainID); {
	case manifest.RetainChangesMilliseconds == 0:
		return ""
	case manifest.Partition.IsWhole():
		return name
	default:
		return fmt.Sprintf("%s.%d", name, manifest.Partition.Index+1)
	}
}

// selectPinID returns the Manifest.PinID of the backup backupID.
func (r *backupRun) selectPinID(backupID string) string {
	switch {
	case r.base == nil:
		return ""
	case r.base.RetainChangesMilliseconds == r.retention.Milliseconds():
		return r.base.PinID
	default:
		return backupID
	}
}

func (r *backupRun) checkBasePin(ctx context.Context) error {
	pinName := getPinName(r.base)
	if pinName == "" {
		return nil
	}
	response, err := callGateway(ctx, r.connection, r.connection.gateway.ListFeeds)
	if err != nil {
		return err
	}
	switch index := slices.IndexFunc(response.Feeds, func(feed admin.Feed) bool { return feed.Name == pinName }); {
	case index < 0:
		return fmt.Errorf("its pin %s has expired or was deleted; %s", pinName, fullBackupAdvice)
	case response.Feeds[index].ExpiryCause != "":
		return fmt.Errorf("its pin %s has expired, with the cause %s; %s", pinName, response.Feeds[index].ExpiryCause, fullBackupAdvice)
	default:
		return nil
	}
}

// extendPin keeps the snapshot of manifest for the retention. It does not pass the base, so it is
// safe before the backup is complete, and leaves nothing to do afterwards.
func (r *backupRun) extendPin(ctx context.Context, manifest *backup.Manifest) error {
	// The requests for feeds take no index ID. They check the token instead.
	ctx = api.WithIndexID(ctx, 0)
	gateway, name, snapshot := r.connection.gateway, getPinName(manifest), manifest.Snapshot.Token
	feeds, err := r.deleteExpiredPins(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(feeds, func(feed admin.Feed) bool { return feed.Name == name })
	if index < 0 || r.base == nil {
		_, err := gateway.CreateFeedAt(ctx, name, r.retention, snapshot)
		return err
	}
	pin, position := feeds[index], snapshot.SubtractDuration(r.retention)
	if position.Timestamp() > r.base.Snapshot.Timestamp() {
		position = r.base.Snapshot.Token
	}
	position = client.SelectLaterToken(pin.Checkpoint, position)
	// A step of the clock can inflate the difference of the timestamps, but not the lag of the pin.
	age := min(snapshot.Timestamp().Time().Sub(position.Timestamp().Time()), max(r.retention, time.Duration(pin.LagMilliseconds)*time.Millisecond))
	maxLag := age + r.retention
	// A longer lag may be that of a later backup.
	if _, err = gateway.CreateFeedAt(ctx, name, max(maxLag, time.Duration(pin.MaxLagMilliseconds)*time.Millisecond), snapshot); err == nil && position != pin.Checkpoint {
		_, err = gateway.AcknowledgeFeed(ctx, name, position)
	}
	return err
}

// deleteExpiredPins returns the feeds that have not expired.
func (r *backupRun) deleteExpiredPins(ctx context.Context) ([]admin.Feed, error) {
	response, err := r.connection.gateway.ListFeeds(ctx)
	if err != nil {
		return nil, err
	}
	for _, feed := range response.Feeds {
		if feed.ExpiryCause != "" && strings.HasPrefix(feed.Name, api.BackupPinPrefix) {
			if _, err := r.connection.gateway.DeleteFeed(ctx, feed.Name); err != nil {
				return nil, err
			}
		}
	}
	return slices.DeleteFunc(response.Feeds, func(feed admin.Feed) bool { return feed.ExpiryCause != "" }), nil
}
