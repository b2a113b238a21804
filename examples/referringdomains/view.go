package main

import (
	"context"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/combine"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

const (
	// pageTable has, for each page, the other domains that it links to.
	pageTable = "rd_pages"
	// pairTable has, for each "target source" pair of domains, the number of pages in
	// source that link to target.
	pairTable = "rd_pairs"
	// countTable has a counter for each domain: the number of domains that link to it.
	countTable = "rd_counts"
	column     = "v"
)

// view maintains the referring domains of each domain, in two stages.
type view struct {
	index                      *linkindex.Index
	pairs                      combine.Queue[int64]
	pageObserver, pairObserver observer.Observer
}

func newView(index *linkindex.Index) *view {
	v := &view{index: index, pairs: combine.NewSumQueue(pairTable)}
	v.pairs.OnChange = countReferrers
	v.pageObserver = index.NewPageObserver(pageTable, v.diffPages)
	v.pairObserver = v.pairs.Observer(v.pageObserver)
	return v
}

// diffPages is the first stage. It replaces what each page has contributed to the pairs.
func (v *view) diffPages(ctx context.Context, transaction client.ReadWriter, pages iter.Seq[*crawl.Change]) error {
	var keys []client.Key
	var targetLists []string
	for page := range pages {
		keys = append(keys, client.Key{Table: pageTable, Row: page.URL, Column: column})
		targetLists = append(targetLists, strings.Join(v.listTargets(page), " "))
	}
	recorded, err := transaction.BatchGet(ctx, keys)
	if err != nil {
		return err
	}
	deltas := map[string]int64{}
	for index, cell := range recorded {
		oldTargets, newTargets := string(cell.Value), targetLists[index]
		if oldTargets == newTargets {
			continue
		}
		source := v.index.GetURLDomain(cell.Row)
		for target := range strings.FieldsSeq(oldTargets) {
			deltas[target+" "+source]--
		}
		for target := range strings.FieldsSeq(newTargets) {
			deltas[target+" "+source]++
		}
		if newTargets == "" {
			transaction.Delete(cell.Key)
		} else {
			transaction.Set(cell.Key, []byte(newTargets))
		}
	}
	maps.DeleteFunc(deltas, func(_ string, delta int64) bool { return delta == 0 })
	return v.pairs.Add(transaction, deltas)
}

// listTargets returns the other domains that page links to, sorted.
func (v *view) listTargets(page *crawl.Change) (targets []string) {
	source := v.index.GetURLDomain(page.URL)
	for _, link := range page.Links {
		if target := v.index.GetURLDomain(link.URL); target != source {
			targets = append(targets, target)
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// countReferrers is the second stage. A pair counts while it has a page. Updates apply
// in any order, so its sum can be negative for a moment.
func countReferrers(_ context.Context, transaction client.ReadWriter, changes []combine.Change[int64]) error {
	for _, change := range changes {
		target, _, _ := strings.Cut(change.Key, " ")
		switch {
		case change.Old <= 0 && change.New > 0:
			transaction.Add(getCountKey(target), 1)
		case change.Old > 0 && change.New <= 0:
			transaction.Add(getCountKey(target), -1)
		}
	}
	return nil
}

func getCountKey(domain string) client.Key {
	return client.Key{Table: countTable, Row: domain, Column: column}
}
