package rpc

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Failure: each dial cancels its lookup before the resolver has tried its second name server.
func TestLookupThatOutlastsOneDialServesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lookupDuration, dialTimeout = 5 * time.Second, 2 * time.Second
		// Each lookup takes one result. A nil one stands for an unknown host.
		results := make(chan []string, 1)
		resolver := hostResolver{lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			if err := Sleep(ctx, lookupDuration); err != nil {
				return nil, err
			}
			if addresses := <-results; addresses != nil {
				return addresses, nil
			}
			return nil, &net.DNSError{IsNotFound: true}
		}}
		resolveAndFinishLookup := func(result []string) ([]string, error) {
			results <- result
			ctx, cancel := context.WithTimeout(t.Context(), dialTimeout)
			addresses, err := resolver.resolveHost(ctx, "store.invalid")
			cancel()
			time.Sleep(lookupDuration)
			return addresses, err
		}
		first, second := []string{"127.0.0.1"}, []string{"127.0.0.2"}
		_, err := resolveAndFinishLookup(first)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		addresses, _ := resolveAndFinishLookup(second)
		require.Equal(t, first, addresses)
		addresses, _ = resolveAndFinishLookup(nil)
		require.Equal(t, second, addresses)
		_, err = resolveAndFinishLookup(nil)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLastAddressesServeUntilHostIsNotFound(t *testing.T) {
	expected := []string{"127.0.0.1"}
	var lookupError error
	resolver := hostResolver{lookUpHost: func(context.Context, string) ([]string, error) {
		if lookupError != nil {
			return nil, lookupError
		}
		return expected, nil
	}}
	for _, lookupError = range []error{nil, &net.DNSError{Err: "server misbehaving", IsTemporary: true}} {
		addresses, err := resolver.resolveHost(t.Context(), "store.invalid")
		require.NoError(t, err)
		require.Equal(t, expected, addresses)
	}
	lookupError = &net.DNSError{IsNotFound: true}
	_, err := resolver.resolveHost(t.Context(), "store.invalid")
	require.ErrorIs(t, err, lookupError)
}
