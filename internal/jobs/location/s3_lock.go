package location

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

// Only backups use this lock. It is an object that its owner keeps rewriting with conditional requests.
// Another process takes it once it has seen no change for the duration that the object states, so no
// clocks are compared. The owner raises that duration with the latency of the server, and never lowers it.
const (
	lockObjectName = lockFileName
	// ownerObjectName is written once by each owner. Some servers accept If-Match for an absent object,
	// so a late renewal does not prove that no other process has taken and released the lock.
	ownerObjectName = lockFileName + "-owner"
	renewalInterval = time.Second
	// minLeaseDuration applies to an object that states none. Release v0.4.0 applies it to all.
	minLeaseDuration = 8 * renewalInterval
	maxLeaseDuration = 8 * minLeaseDuration
	// maxLockBytes exceeds the length of each object that writeObject writes.
	maxLockBytes = 128
)

var errLockExpired = fmt.Errorf("the lock has expired: %w", ErrLocked)

type lease struct {
	parent  *prefix
	ownerID string
	// entityTag is that of the last known version of the object, or nil if there is none.
	entityTag *string
	// lastRoundTrip is the time that the last successful write of the object took, or else a read in acquire.
	lastRoundTrip time.Duration
	lastRenewal   atomic.Pointer[leaseRenewal]
	isLost        atomic.Bool

	mutex sync.Mutex
	// nextDuration is the duration that the next write states.
	nextDuration time.Duration
	// deletionDeadline is the latest argument of addUnansweredDeletion.
	deletionDeadline time.Time
}

// leaseRenewal is a confirmed write of the lock object.
type leaseRenewal struct {
	// startTime precedes the request.
	startTime time.Time
	duration  time.Duration
}

// lockObject is one version of the lock. It is zero if the object is absent.
type lockObject struct {
	entityTag    *string
	modifiedTime time.Time
	duration     time.Duration
	isOwned      bool
}

func (p *prefix) Lock(ctx context.Context) (context.Context, func(), error) {
	if err := p.checkConditionalWrites(ctx); err != nil {
		return nil, nil, err
	}
	l := &lease{parent: p, ownerID: rand.Text(), nextDuration: minLeaseDuration}
	if err := l.acquire(ctx); err != nil {
		return nil, nil, err
	}
	// A renewal that is canceled could still arrive after the removal.
	renewalContext, cancelRenewal := context.WithCancel(context.WithoutCancel(ctx))
	// Renewals outlast ctx, since a canceled command still saves its progress.
	heldContext, release := context.WithCancel(renewalContext)
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, leaseKey{}, l))
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for rpc.Sleep(heldContext, renewalInterval) == nil {
			if errors.Is(l.renew(renewalContext), ErrLocked) {
				cancel(errLockExpired)
				l.isLost.Store(true)
				return
			}
		}
	})
	unlock := func() {
		cancel(nil)
		release()
		defer cancelRenewal()
		// The rest of a renewal and the removal take five round trips.
		defer time.AfterFunc(cleanupTimeout+2*(l.getNextDuration()-minLeaseDuration), cancelRenewal).Stop()
		renewal.Wait()
		// A lock that remains expires.
		if l.hasUnansweredDeletion() {
			return
		} else if object, _ := l.readObject(renewalContext); object.isOwned {
			_ = p.RemoveFile(renewalContext, ownerObjectName)
			_, _ = p.removeVersion(renewalContext, lockObjectName, objectVersion{entityTag: l.entityTag})
		}
	}
	return ctx, unlock, nil
}

// renew fails with ErrLocked if another process has had the lock.
func (l *lease) renew(ctx context.Context) error {
	renewal := &leaseRenewal{time.Now(), l.getNextDuration()}
	ctx, cancel := context.WithTimeout(ctx, renewal.duration)
	defer cancel()
	if isWritten, err := l.writeObject(ctx, renewal.duration); !isWritten {
		return err
	}
	if !l.isValid() {
		if ownerID, err := ReadFile(ctx, l.parent, ownerObjectName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if string(ownerID) != l.ownerID {
			return ErrLocked
		}
	}
	l.lastRenewal.Store(renewal)
	return nil
}

func (l *lease) acquire(ctx context.Context) error {
	first, err := l.measureRead(ctx)
	if err == nil && l.lastRoundTrip > renewalInterval {
		// The first request also loads the credentials and connects.
		first, err = l.measureRead(ctx)
	}
	for deadline := time.Now().Add(first.duration); err == nil && l.entityTag != nil && time.Now().Before(deadline); {
		if err = rpc.Sleep(ctx, renewalInterval/2); err == nil {
			_, err = l.readObject(ctx)
		}
		if l.entityTag != nil && *l.entityTag != *first.entityTag {
			return ErrLocked
		}
	}
	if err != nil {
		return err
	}
	// Several round trips precede the first renewal.
	duration := l.extendDuration(l.lastRoundTrip)
	l.lastRenewal.Store(&leaseRenewal{time.Now(), duration})
	if _, err := l.writeObject(ctx, duration); err != nil {
		return err
	}
	return WriteBytes(ctx, l.parent, ownerObjectName, []byte(l.ownerID))
}

// measureRead is readObject, and sets l.lastRoundTrip.
func (l *lease) measureRead(ctx context.Context) (lockObject, error) {
	startTime := time.Now()
	object, err := l.readObject(ctx)
	l.lastRoundTrip = time.Since(startTime)
	return object, err
}

// readObject updates l.entityTag.
func (l *lease) readObject(ctx context.Context) (lockObject, error) {
	object, err := l.inspectObject(ctx)
	if err == nil {
		l.entityTag = object.entityTag
	}
	return object, err
}

func (l *lease) inspectObject(ctx context.Context) (lockObject, error) {
	file, err := l.parent.openObject(ctx, lockObjectName)
	if errors.Is(err, fs.ErrNotExist) {
		return lockObject{}, nil
	} else if err != nil {
		return lockObject{}, err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, maxLockBytes))
	if err != nil {
		return lockObject{}, err
	}
	fields, info := strings.Split(string(content), " "), file.download.info
	duration, _ := time.ParseDuration(fields[len(fields)-1]) // It is zero if the object states none.
	return lockObject{&info.entityTag, info.ModTime(), min(max(duration, minLeaseDuration), maxLeaseDuration), fields[0] == l.ownerID}, nil
}

// writeObject fails with ErrLocked if another process has written the object since it was last seen.
// Without an error, isWritten is false if the object has an earlier write of l whose response was lost.
func (l *lease) writeObject(ctx context.Context, duration time.Duration) (isWritten bool, _ error) {
	content, startTime := fmt.Appendf(nil, "%s %s %s", l.ownerID, rand.Text(), duration), time.Now()
	output, err := l.parent.putObject(ctx, lockObjectName, content, objectVersion{entityTag: l.entityTag})
	if err == nil {
		// A single slow request, such as one during an outage, does not extend the lease.
		roundTrip := time.Since(startTime)
		l.extendDuration(min(roundTrip, l.lastRoundTrip))
		l.entityTag, l.lastRoundTrip = output.ETag, roundTrip
		return true, nil
	} else if wrapped := l.parent.wrapError("write", lockObjectName, err); !isPreconditionFailure(err) && !errors.Is(wrapped, fs.ErrNotExist) {
		return false, wrapped
	}
	object, err := l.readObject(ctx)
	if err == nil && !object.isOwned {
		return false, ErrLocked
	}
	return false, err
}
