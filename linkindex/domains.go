package linkindex

import (
	"context"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// DomainSummary has the totals of one registrable Domain: Pages, Outlinks, Inlinks and ExternalInlinks.
type DomainSummary = schema.DomainSummary

// GetDomainSummaries returns the summary of each of names, which are results of
// Index.GetDomain. An unknown domain has zero totals.
func GetDomainSummaries(ctx context.Context, reader client.Reader, names []string) ([]DomainSummary, error) {
	return schema.ReadDomainSummaries(ctx, reader, names)
}

// ScanDomains yields every domain that has a total other than zero. A
// *MalformedRowError does not end the sequence.
func ScanDomains(ctx context.Context, reader client.Reader) iter.Seq2[DomainSummary, error] {
	return scanDomains(ctx, reader, client.Range{Table: schema.DomainTable})
}

func scanDomains(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[DomainSummary, error] {
	return schema.DecodeRows(reader.ScanCounters(ctx, rows), schema.DecodeDomainCounter)
}
