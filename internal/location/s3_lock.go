package location

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/cutwater/cutwater/internal/rpc"
)

// The lock of a prefix is an object that its owner keeps rewriting with conditional requests.
// Another process takes it once it has seen no change for leaseDuration, so no clocks are compared.
const (
	lockObjectName  = ".cutwater-lock"
	renewalInterval = time.Second
	leaseDuration   = 8 * renewalInterval
)

type lease struct {
	parent  *prefix
	ownerID string
	// entityTag is that of the last known version of the object, or nil if there is none.
	entityTag *string
}

func (p *prefix) Lock(ctx context.Context) (context.Context, func(), error) {
	l := &lease{parent: p, ownerID: rand.Text()}
	if err := l.acquire(ctx); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	// A renewal that is canceled could still arrive after the removal.
	renewalContext, cancelRenewal := context.WithCancel(context.WithoutCancel(ctx))
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for rpc.Sleep(ctx, renewalInterval) == nil {
			if err := l.writeObject(renewalContext); errors.Is(err, ErrLocked) {
				cancel(fmt.Errorf("the lock has expired: %w", err))
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		defer cancelRenewal()
		defer time.AfterFunc(cleanupTimeout, cancelRenewal).Stop()
		renewal.Wait()
		if isOwned, _ := l.readObject(renewalContext); isOwned {
			_ = p.RemoveFile(renewalContext, lockObjectName) // A lock that remains expires.
		}
	}, nil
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
	return l.writeObject(ctx)
}

// readObject updates l.entityTag.
func (l *lease) readObject(ctx context.Context) (isOwned bool, _ error) {
	file, err := l.parent.openObject(ctx, lockObjectName)
	if errors.Is(err, fs.ErrNotExist) {
		l.entityTag = nil
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(io.LimitReader(file, int64(len(l.ownerID))))
	if err == nil {
		l.entityTag = &file.download.info.entityTag
	}
	return string(content) == l.ownerID, err
}

// writeObject fails with ErrLocked if another process has written the object since it was last seen.
func (l *lease) writeObject(ctx context.Context) error {
	input := l.parent.newPutInput(lockObjectName, []byte(l.ownerID+" "+rand.Text()))
	if input.IfMatch = l.entityTag; l.entityTag == nil {
		input.IfNoneMatch = aws.String("*")
	}
	output, err := l.parent.client.PutObject(ctx, input, omitDefaultChecksum)
	if err == nil {
		l.entityTag = output.ETag
		return nil
	} else if wrapped := l.parent.wrapError("write", lockObjectName, err); !isPreconditionFailure(err) && !errors.Is(wrapped, fs.ErrNotExist) {
		return wrapped
	}
	// An attempt whose response was lost may have succeeded.
	isOwned, err := l.readObject(ctx)
	if err == nil && !isOwned {
		return ErrLocked
	}
	return err
}
