package linkindex

import (
	"context"
	"iter"

	"github.com/cutwater/cutwater/client"
)

// The indexes of the values of a domain's counter.
const (
	pagesField = iota
	outlinksField
	inlinksField
	externalInlinksField
	domainFieldCount
)

// DomainSummary holds the totals of one registrable domain.
type DomainSummary struct {
	Domain string
	// Pages counts the live pages.
	Pages int64
	// Outlinks counts the links whose source is in the domain.
	Outlinks int64
	// Inlinks counts the links whose target is in the domain.
	Inlinks int64
	// ExternalInlinks counts those of Inlinks whose source is in another domain.
	ExternalInlinks int64
}

func buildDomainKey(name string) client.Key {
	return client.Key{Table: domainTable, Row: name, Column: valueColumn}
}

func newDomainSummary(name string, counter client.Counter) DomainSummary {
	return DomainSummary{
		Domain:          name,
		Pages:           counter.GetValue(pagesField),
		Outlinks:        counter.GetValue(outlinksField),
		Inlinks:         counter.GetValue(inlinksField),
		ExternalInlinks: counter.GetValue(externalInlinksField),
	}
}

// GetDomainSummaries returns the summary of each of names, which are results of
// Index.GetDomain. An unknown domain has zero totals.
func GetDomainSummaries(ctx context.Context, reader client.Reader, names []string) ([]DomainSummary, error) {
	keys := make([]client.Key, len(names))
	for index, name := range names {
		keys[index] = buildDomainKey(name)
	}
	counters, err := reader.BatchSum(ctx, keys)
	if err != nil {
		return nil, err
	}
	summaries := make([]DomainSummary, len(names))
	for index, counter := range counters {
		summaries[index] = newDomainSummary(names[index], counter)
	}
	return summaries, nil
}

// ScanDomains yields every domain that has a total other than zero. A
// *MalformedRowError does not end the sequence.
func ScanDomains(ctx context.Context, reader client.Reader) iter.Seq2[DomainSummary, error] {
	return scanDomains(ctx, reader, client.Range{Table: domainTable})
}

func scanDomains(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[DomainSummary, error] {
	return decodeRows(reader.ScanCounters(ctx, rows), decodeDomainCounter)
}

func decodeDomainCounter(counter client.Counter) (DomainSummary, error) {
	if counter.Column != valueColumn || len(counter.Values) > domainFieldCount {
		return DomainSummary{}, &MalformedRowError{Key: counter.Key}
	}
	return newDomainSummary(counter.Row, counter), nil
}
