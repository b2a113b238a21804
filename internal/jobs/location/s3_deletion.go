package location

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

// The condition of a deletion is an entity tag, which a later object with the same content has too,
// and which some servers ignore. So a deletion under a lock is presigned, and expires before that
// lock can. Its time of signing is the modification time of the lock, so no clocks are compared.
// The Date of a response would not do, since a proxy replaces it.
// After an attempt without a response, the owner neither writes nor unlocks until that has expired.

// expiryMargin allows for clock rates, and for the server's work on a request that it has accepted.
const expiryMargin = renewalInterval / 2

// expiringDeletionKey is the context key of an *expiringDeletion.
type expiringDeletionKey struct{}

// expiringDeletion is the state of one request, whose attempts all expire at the same time.
type expiringDeletion struct {
	lease *lease
	// serverTime is that of the last renewal of the lock, by the server's clock.
	serverTime time.Time
	// validity counts from serverTime. A signature has whole seconds.
	validity time.Duration
	// deadline is the local time by which the request has expired.
	deadline    time.Time
	isAttempted bool
}

func (d *expiringDeletion) beginAttempt() {
	if d.isAttempted {
		d.lease.addUnansweredDeletion(d.deadline)
	}
	d.isAttempted = true
}

// prepareDeletion reads the lock, until that states a duration which suffices at the latency of the read.
func (l *lease) prepareDeletion(ctx context.Context) (*expiringDeletion, error) {
	for {
		if err := waitUntilLocked(ctx); err != nil {
			return nil, err
		}
		startTime := time.Now()
		object, err := l.inspectObject(ctx)
		if err != nil {
			return nil, err
		} else if !object.isOwned {
			return nil, errLockExpired
		} else if object.duration >= l.extendDuration(time.Since(startTime)) {
			validity := (object.duration - expiryMargin).Truncate(time.Second)
			return &expiringDeletion{lease: l, serverTime: object.modifiedTime, validity: validity, deadline: time.Now().Add(validity + expiryMargin)}, nil
		} else if err := rpc.Sleep(ctx, renewalInterval); err != nil {
			return nil, err
		}
	}
}

// expiringSigner presigns the requests that have an expiringDeletion.
type expiringSigner struct{ s3.HTTPSignerV4 }

func (s expiringSigner) SignHTTP(ctx context.Context, credentials aws.Credentials, request *http.Request, payloadHash, service, region string, signingTime time.Time, options ...func(*v4.SignerOptions)) error {
	deletion, isExpiring := ctx.Value(expiringDeletionKey{}).(*expiringDeletion)
	presigner, canPresign := s.HTTPSignerV4.(s3.HTTPPresignerV4)
	// The context also reaches the requests for credentials.
	if !isExpiring || !canPresign || request.Method != http.MethodDelete {
		return s.HTTPSignerV4.SignHTTP(ctx, credentials, request, payloadHash, service, region, signingTime, options...)
	}
	deletion.beginAttempt()
	query := request.URL.Query()
	query.Set("X-Amz-Expires", strconv.Itoa(int(deletion.validity/time.Second)))
	request.URL.RawQuery = query.Encode()
	request.Header.Del("X-Amz-Content-Sha256")
	request.Header.Del("Amz-Sdk-Request") // It has the number of the attempt, and would change the URL.
	signedURL, _, err := presigner.PresignHTTP(ctx, credentials, request, "UNSIGNED-PAYLOAD", service, region, deletion.serverTime, options...)
	if err != nil {
		return err
	}
	_, request.URL.RawQuery, _ = strings.Cut(signedURL, "?")
	return nil
}

// sendDeletion reports isExpired if the server has refused the request because it arrived too late.
func (p *prefix) sendDeletion(ctx context.Context, input *s3.DeleteObjectInput) (isExpired bool, _ error) {
	heldLease, hasLease := ctx.Value(leaseKey{}).(*lease)
	if !hasLease {
		_, err := p.client.DeleteObject(ctx, input)
		return false, err
	}
	deletion, err := heldLease.prepareDeletion(ctx)
	if err != nil {
		return false, err
	}
	startTime := time.Now()
	_, err = p.client.DeleteObject(context.WithValue(ctx, expiringDeletionKey{}, deletion), input)
	if err == nil {
		return false, nil
	}
	statusCode := 0
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		if statusCode = response.HTTPStatusCode(); statusCode == http.StatusForbidden {
			// The error code is that of any denial. After a step of the server's clock, only the next renewal helps.
			isExpired := strings.Contains(err.Error(), "expired") || time.Until(deletion.deadline) < deletion.validity/2
			if isExpired {
				heldLease.extendDuration(time.Since(startTime))
			}
			return isExpired && rpc.Sleep(ctx, renewalInterval/2) == nil, err
		}
	}
	// A proxy can send status 5xx while the request is still in transit.
	if statusCode/100 != 4 && statusCode != http.StatusNotImplemented {
		heldLease.addUnansweredDeletion(deletion.deadline)
	}
	if transportError, ok := errors.AsType[*url.Error](err); ok {
		err = transportError.Err // Its URL has the signature and the session token.
	}
	return false, err
}

// addUnansweredDeletion records that a deletion can take effect until deadline.
func (l *lease) addUnansweredDeletion(deadline time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if deadline.After(l.deletionDeadline) {
		l.deletionDeadline = deadline
	}
}

// hasUnansweredDeletion reports whether a deletion that has returned can still take effect.
func (l *lease) hasUnansweredDeletion() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Now().Before(l.deletionDeadline)
}

// waitForDeletions returns once no earlier deletion under the lease of ctx can take effect.
func waitForDeletions(ctx context.Context) (err error) {
	for l, hasLease := ctx.Value(leaseKey{}).(*lease); hasLease && err == nil && l.hasUnansweredDeletion(); {
		err = rpc.Sleep(ctx, leasePollInterval)
	}
	return err
}
