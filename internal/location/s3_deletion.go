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

	"github.com/cutwater/cutwater/internal/rpc"
)

// The condition of a deletion is an entity tag, which a later object with the same content has too,
// and which some servers ignore. So a deletion under a lock is presigned, and expires before that
// lock can. Its time of signing is one that the server has reported, so no clocks are compared.
// After an attempt without a response, the owner neither writes nor unlocks until that has expired.

// expiryMargin allows for clock rates, and for the server's work on a request that it has accepted.
const expiryMargin = renewalInterval / 2

// expiringDeletionKey is the context key of an *expiringDeletion.
type expiringDeletionKey struct{}

// expiringDeletion is the state of one request, whose attempts all expire at the same time.
type expiringDeletion struct {
	lease *lease
	// serverTime is what the server's clock showed before the request. validity counts from it.
	serverTime time.Time
	validity   time.Duration
	// deadline is the local time by which the request has expired, or zero before its first attempt.
	deadline time.Time
}

// beginAttempt follows the check of the lease.
func (d *expiringDeletion) beginAttempt() {
	if !d.deadline.IsZero() {
		d.lease.addUnansweredDeletion(d.deadline)
		return
	}
	if d.validity = (leaseDuration - expiryMargin - d.lease.getAge()).Truncate(time.Second); d.validity <= 0 {
		// The process was paused after that check, so the request must have expired already.
		d.serverTime, d.validity = d.serverTime.Add(-leaseDuration), time.Second
	}
	d.deadline = time.Now().Add(d.validity + expiryMargin)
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
func (p *prefix) sendDeletion(ctx context.Context, input *s3.DeleteObjectInput, serverTime time.Time) (isExpired bool, _ error) {
	heldLease, hasLease := ctx.Value(leaseKey{}).(*lease)
	if !hasLease {
		_, err := p.client.DeleteObject(ctx, input)
		return false, err
	}
	deletion := &expiringDeletion{lease: heldLease, serverTime: serverTime}
	_, err := p.client.DeleteObject(context.WithValue(ctx, expiringDeletionKey{}, deletion), input)
	if err == nil {
		return false, nil
	}
	statusCode := 0
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok {
		if statusCode = response.HTTPStatusCode(); statusCode == http.StatusForbidden {
			responseTime := parseServerTime(response.Response.Header)
			return !responseTime.Before(deletion.serverTime.Add(deletion.validity - time.Second)), err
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

// parseServerTime returns the local time for a response without a Date header.
func parseServerTime(header http.Header) time.Time {
	if serverTime, err := http.ParseTime(header.Get("Date")); err == nil {
		return serverTime
	}
	return time.Now()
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
