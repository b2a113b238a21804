package schema

import (
	"context"

	"github.com/cutwater/cutwater/client"
)

// The indexes of the values of a domain's counter.
const (
	PagesField = iota
	OutlinksField
	InlinksField
	ExternalInlinksField
	DomainFieldCount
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

// BuildDomainKey returns the counter of the totals of a domain.
func BuildDomainKey(name string) client.Key {
	return client.Key{Table: DomainTable, Row: name, Column: ValueColumn}
}

// NewDomainSummary returns the first DomainFieldCount values of counter as the totals of name.
func NewDomainSummary(name string, counter client.Counter) DomainSummary {
	return DomainSummary{
		Domain:          name,
		Pages:           counter.GetValue(PagesField),
		Outlinks:        counter.GetValue(OutlinksField),
		Inlinks:         counter.GetValue(InlinksField),
		ExternalInlinks: counter.GetValue(ExternalInlinksField),
	}
}

// DecodeDomainCounter returns the totals in a counter of DomainTable, or a *MalformedRowError.
func DecodeDomainCounter(counter client.Counter) (DomainSummary, error) {
	if counter.Column != ValueColumn || len(counter.Values) > DomainFieldCount {
		return DomainSummary{}, &MalformedRowError{Key: counter.Key}
	}
	return NewDomainSummary(counter.Row, counter), nil
}

// ReadDomainSummaries returns the totals of each of names.
func ReadDomainSummaries(ctx context.Context, reader client.Reader, names []string) ([]DomainSummary, error) {
	keys := make([]client.Key, len(names))
	for index, name := range names {
		keys[index] = BuildDomainKey(name)
	}
	counters, err := reader.BatchSum(ctx, keys)
	if err != nil {
		return nil, err
	}
	summaries := make([]DomainSummary, len(names))
	for index, counter := range counters {
		summaries[index] = NewDomainSummary(names[index], counter)
	}
	return summaries, nil
}
