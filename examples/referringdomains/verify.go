package main

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// verifyCounts compares every count with a recomputation from the reverse-link index,
// which the view never reads. It holds all pairs in memory. While pages are changing
// the view lags the index, so the two then differ.
func (v *view) verifyCounts(ctx context.Context, reader client.Reader) (domainCount int, err error) {
	referrers := map[string]map[string]bool{}
	for link, err := range linkindex.ScanInlinks(ctx, reader) {
		if err != nil {
			return 0, err
		}
		if source, target := v.index.GetURLDomain(link.Source), v.index.GetURLDomain(link.Target); source != target {
			if referrers[target] == nil {
				referrers[target] = map[string]bool{}
			}
			referrers[target][source] = true
		}
	}
	domainCount = len(referrers)
	for counter, err := range reader.ScanCounters(ctx, client.Range{Table: countTable}) {
		if err != nil {
			return 0, err
		}
		if expected := int64(len(referrers[counter.Row])); counter.GetValue(0) != expected {
			return 0, fmt.Errorf("domain %q has count %d, expected %d", counter.Row, counter.GetValue(0), expected)
		}
		delete(referrers, counter.Row)
	}
	for domain, sources := range referrers {
		return 0, fmt.Errorf("domain %q has count 0, expected %d", domain, len(sources))
	}
	return domainCount, nil
}
