package location

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
)

// The lock of a prefix is an object that its owner keeps rewriting with conditional requests.
// Another process takes it once it has seen no change for leaseDuration, so no clocks are compared.
const (
	lockObjectName = ".cutwater-lock"
	// ownerObjectName is written once by each owner. Some servers accept If-Match for an absent object,
	// so a late renewal does not prove that no other process has taken and released the lock.
	ownerObjectName = ".cutwater-lock-owner"
	renewalInterval = time.Second
	leaseDuration   = 8 * renewalInterval
)

var errLockExpired = fmt.Errorf("the lock has expired: %w", ErrLocked)

type lease struct {
	parent  *prefix
	ownerID string
	// entityTag is that of the last known version of the object, or nil if there is none.
	entityTag *string
	// renewalTime precedes the request of the last renewal.
	renewalTime atomic.Pointer[time.Time]
	isLost      atomic.Bool

	mutex sync.Mutex
	// deletionDeadline is the latest argument of addUnansweredDeletion.
	deletionDeadline time.Time
}

func (p *prefix) Lock(ctx context.Context) (context.Context, func(), error) {
	l := &lease{parent: p, ownerID: rand.Text()}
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
		defer time.AfterFunc(cleanupTimeout, cancelRenewal).Stop()
		renewal.Wait()
		// A lock that remains expires.
		if l.hasUnansweredDeletion() {
			return
		} else if isOwned, _ := l.readObject(renewalContext); isOwned {
			_ = p.RemoveFile(renewalContext, ownerObjectName)
			_, _ = p.removeVersion(renewalContext, lockObjectName, objectVersion{entityTag: l.entityTag})
		}
	}
	return ctx, unlock, nil
}

// renew fails with ErrLocked if another process has had the lock.
func (l *lease) renew(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, leaseDuration)
	defer cancel()
	startTime := time.Now()
	if isWritten, err := l.writeObject(ctx); !isWritten {
		return err
	}
	if !l.isValid() {
		if ownerID, err := ReadFile(ctx, l.parent, ownerObjectName); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if string(ownerID) != l.ownerID {
			return ErrLocked
		}
	}
	l.renewalTime.Store(&startTime)
	return nil
}

func (l *lease) acquire(ctx context.Context) error {
	_, err := l.readObject(ctx)
	firstTag := l.entityTag
	for deadline := time.Now().Add(leaseDuration); err == nil && l.entityTag != nil && time.Now().Before(deadline); {
		if err = rpc.Sleep(ctx, renewalInterval/2); err == nil {
			_, err = l.readObject(ctx)
		}
		if l.entityTag != nil && *l.entityTag != *firstTag {
			return ErrLocked
		}
	}
	if err != nil {
		return err
	}
	l.renewalTime.Store(new(time.Now()))
	if _, err := l.writeObject(ctx); err != nil {
		return err
	}
	return WriteBytes(ctx, l.parent, ownerObjectName, []byte(l.ownerID))
}

// readObject updates l.entityTag.
func (l *lease) readObject(ctx context.Context) (isOwned bool, _ error) {
	file, isOwned, err := l.inspectObject(ctx)
	if file != nil {
		l.entityTag = &file.download.info.entityTag
	} else if err == nil {
		l.entityTag = nil
	}
	return isOwned, err
}

// inspectObject returns the object, which it has closed, or nil if that is absent.
func (l *lease) inspectObject(ctx context.Context) (_ *objectFile, isOwned bool, _ error) {
	file, err := l.parent.openObject(ctx, lockObjectName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, int64(len(l.ownerID))))
	if err != nil {
		return nil, false, err
	}
	return &file, string(content) == l.ownerID, nil
}

// writeObject fails with ErrLocked if another process has written the object since it was last seen.
// Without an error, isWritten is false if the object has an earlier write of l whose response was lost.
func (l *lease) writeObject(ctx context.Context) (isWritten bool, _ error) {
	input := l.parent.newPutInput(lockObjectName, []byte(l.ownerID+" "+rand.Text()))
	input.IfMatch, input.IfNoneMatch = objectVersion{entityTag: l.entityTag}.getConditions()
	output, err := l.parent.client.PutObject(ctx, input, omitDefaultChecksum)
	if err == nil {
		l.entityTag = output.ETag
		return true, nil
	} else if wrapped := l.parent.wrapError("write", lockObjectName, err); !isPreconditionFailure(err) && !errors.Is(wrapped, fs.ErrNotExist) {
		return false, wrapped
	}
	isOwned, err := l.readObject(ctx)
	if err == nil && !isOwned {
		return false, ErrLocked
	}
	return false, err
}
