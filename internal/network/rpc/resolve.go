package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout allows for three name servers that time out after 5 s, twice each.
	lookupTimeout = 30 * time.Second
	// slowLookupDuration is how long a dial waits for a lookup if it has an earlier result.
	slowLookupDuration = 250 * time.Millisecond
)

// hostResolver lets a lookup outlive the dial that began it, and keeps the result for the
// next. A resolver takes longer to skip a name server that is down than any dial may take.
// An outdated address is harmless, since requests name their cluster and node.
type hostResolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	// lastAddresses maps a host to the []string of its last successful lookup.
	lastAddresses sync.Map
}

var sharedResolver = hostResolver{lookUpHost: net.DefaultResolver.LookupHost}

// resolveHost returns the IP addresses of host. The caller must not modify them.
func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	if host == "" || net.ParseIP(host) != nil {
		return []string{host}, nil
	}
	results := r.lookups.DoChan(host, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		addresses, err := r.lookUpHost(ctx, host)
		if dnsError, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && dnsError.IsNotFound {
			r.lastAddresses.Delete(host)
		} else if err == nil {
			r.lastAddresses.Store(host, addresses)
		}
		return addresses, err
	})
	for slowTimer := time.After(slowLookupDuration); ; {
		select {
		case result := <-results:
			// Only a name server's answer that host does not exist removes its last addresses.
			if addresses, isKnown := r.lastAddresses.Load(host); isKnown && result.Err != nil {
				return addresses.([]string), nil
			}
			return result.Val.([]string), result.Err
		case <-slowTimer:
			if addresses, isKnown := r.lastAddresses.Load(host); isKnown {
				return addresses.([]string), nil
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("look up %s: %w", host, context.Cause(ctx))
		}
	}
}
