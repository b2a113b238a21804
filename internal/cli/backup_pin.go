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
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
)

// The pin of --retain-changes is a named feed. Each partition of a chain has its own, since one
// may fail while the others advance. All backups of one pin have the same retention, so the pin
// follows the newest by that much, and then keeps each of them for as long as it has promised.
// If the cluster has no room for the pin of a shorter retention, the backup shares the old pin and
// its retention. A longer one cannot, since a branch from an earlier backup would not know of it.

// maxPinnedPartitionCount leaves room for a second chain among the named feeds.
const maxPinnedPartitionCount = 32

// pinLagTolerance is the delay of an extension of a pin after which extendPin repeats it.
const pinLagTolerance = time.Second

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

// establishPin extends the pin of manifest. If it cannot create a new one, it assigns that of the base,
// if that has a sufficient retention.
func (r *backupRun) establishPin(ctx context.Context, manifest *backup.Manifest) error {
	sendExtension := func() error {
		return r.connection.sendRequest(ctx, func(ctx context.Context) error { return r.extendPin(ctx, manifest) })
	}
	if r.base == nil || getPinName(r.base) == "" {
		return sendExtension()
	} else if manifest.PinID == r.base.PinID {
		manifest.PinRetentionMilliseconds = r.base.PinRetentionMilliseconds
		return sendExtension()
	}
	err := sendExtension()
	if err == nil || ctx.Err() != nil {
		return err
	}
	manifest.PinID, manifest.PinRetentionMilliseconds = r.base.PinID, max(r.base.PinRetentionMilliseconds, r.base.RetainChangesMilliseconds)
	pinRetention := time.Duration(manifest.PinRetentionMilliseconds) * time.Millisecond
	if manifest.RetainChangesMilliseconds > manifest.PinRetentionMilliseconds {
		return fmt.Errorf("%w; --retain-changes %s needs a new feed: remove one with 'cutwater feed delete', or pass at most %s", err, r.retention, pinRetention)
	}
	r.connection.stderr.printLine("cannot create a pin for --retain-changes %s (%v); using %s, which retains %s of changes",
		r.retention, err, getPinName(manifest), pinRetention)
	return sendExtension()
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
	pinRetention := max(r.retention, time.Duration(manifest.PinRetentionMilliseconds)*time.Millisecond)
	pin, position := &feeds[index], snapshot.SubtractDuration(pinRetention)
	if position.Timestamp() > r.base.Snapshot.Timestamp() {
		position = r.base.Snapshot.Token
	}
	// Timestamps stand still after a backward step of the clock, and then only the candidate advances the pin.
	candidate := r.base.PinCandidate
	if candidate.Checkpoint.Token == pin.Checkpoint && pin.LagMilliseconds-candidate.LagMilliseconds > pinRetention.Milliseconds() {
		position = client.SelectLaterToken(position, candidate.Snapshot.Token)
	}
	if position = client.SelectLaterToken(pin.Checkpoint, position); position != pin.Checkpoint {
		if pin, err = gateway.AcknowledgeFeed(ctx, name, position); err != nil {
			return err
		}
	}
	if manifest.PinCandidate = candidate; candidate.Checkpoint.Token != pin.Checkpoint {
		manifest.PinCandidate = backup.PinCandidate{Snapshot: manifest.Snapshot, Checkpoint: api.BackupSnapshot{Token: pin.Checkpoint}, LagMilliseconds: pin.LagMilliseconds}
	}
	// The pin expires by its lag, which is elapsed time. A step of the clock can inflate the difference
	// of the timestamps, or hold it near zero.
	lag := time.Duration(pin.LagMilliseconds) * time.Millisecond
	age := max(lag, min(snapshot.Timestamp().Time().Sub(position.Timestamp().Time()), pinRetention))
	// A longer lag may be that of a later backup.
	maxLag := max(age+r.retention, time.Duration(pin.MaxLagMilliseconds)*time.Millisecond)
	// After a delay, the request may have lowered the limit that another increment has set meanwhile.
	for tolerance := pinLagTolerance; ; tolerance *= 2 {
		if pin, err = gateway.CreateFeedAt(ctx, name, maxLag, snapshot); err != nil {
			return err
		}
		currentLag := time.Duration(pin.LagMilliseconds) * time.Millisecond
		if currentLag-lag <= tolerance {
			return nil
		}
		lag, maxLag = currentLag, max(maxLag, currentLag+pinRetention)
	}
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
