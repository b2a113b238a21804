package ranking

import "github.com/cutwater/cutwater/client"

// ReferrerCountTable has the cells of DecodeReferrerCount, by domain.
const ReferrerCountTable = domainTable

// ReferrerCount is the number of other domains that link to Domain.
type ReferrerCount struct {
	Domain           string
	ReferringDomains int64
}

// DecodeReferrerCount decodes a cell of ReferrerCountTable, or fails with a *schema.MalformedRowError.
func DecodeReferrerCount(cell client.Cell) (ReferrerCount, error) {
	stored, err := decodeSummary(cell, nil)
	return ReferrerCount{cell.Row, stored.fields[referrerField]}, err
}
