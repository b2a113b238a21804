package linkindex

import (
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Filter restricts links and counts by their target, and pages by their URL. The zero
// value selects everything.
type Filter struct {
	// Domain is a result of Index.GetDomain, and URLPrefix a normalized URL.
	Domain, URLPrefix string
}

// Validate refuses a filter that has both fields, or an invalid URL.
func (f Filter) Validate() error {
	switch {
	case f.Domain != "" && f.URLPrefix != "":
		return fmt.Errorf("%w: a domain and a URL prefix exclude each other", ErrInvalidFilter)
	case f.URLPrefix != "":
		return schema.ValidateURL(f.URLPrefix)
	default:
		return nil
	}
}

// getRange returns the rows of table that may pass the filter. It fails with
// ErrInvalidFilter if the filter does not apply to the table.
func (f Filter) getRange(table string) (client.Range, error) {
	switch {
	case f == Filter{}:
		return client.Range{Table: table}, nil
	case table == schema.ClusterSizeTable:
		return client.Range{}, fmt.Errorf("%w: clusters cannot be filtered by domain or URL prefix", ErrInvalidFilter)
	case (table == schema.DomainTable || table == ranking.ReferrerCountTable || table == ranking.PairTable) && f.URLPrefix != "":
		return client.Range{}, fmt.Errorf("%w: domains cannot be filtered by URL prefix", ErrInvalidFilter)
	case table == ranking.PairTable:
		return ranking.GetReferrerRange(f.Domain), nil
	case table == schema.DomainTable || table == ranking.ReferrerCountTable:
		return client.Range{Table: table, Start: f.Domain, End: f.Domain + "\x00"}, nil
	case f.URLPrefix != "":
		return schema.GetURLPrefixRange(table, f.URLPrefix), nil
	default:
		return schema.GetHostRange(table, f.Domain), nil
	}
}

// isInDomain excludes the hosts under f.Domain that the suffix list puts in another domain.
func (f Filter) isInDomain(x *Index, url string) bool {
	return f.Domain == "" || x.GetURLDomain(url) == f.Domain
}
