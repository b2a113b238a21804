package gateway

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// inlinkFilter has a host as its SourceDomain, since a restore may replace the suffix list.
type inlinkFilter linkindex.InlinkFilter

func (r *request) getInlinkFilter() (inlinkFilter, error) {
	isExternal, externalErr := r.getBool("external")
	host, hostErr := r.getOptionalHost("source_domain")
	maxPerDomain, limitErr := r.getInteger("per_domain", 0, 1, api.MaxListLimit)
	return inlinkFilter{IsExternal: isExternal, SourceDomain: host, MaxPerDomain: int(maxPerDomain)}, cmp.Or(externalErr, hostErr, limitErr)
}

// qualifyView keeps the cursors of lists with different filters apart.
func (f inlinkFilter) qualifyView(view string) string {
	if f == (inlinkFilter{}) {
		return view
	}
	return fmt.Sprintf("%s with external=%t, source_domain=%q and per_domain=%d", view, f.IsExternal, f.SourceDomain, f.MaxPerDomain)
}

func (f inlinkFilter) resolveDomain(index *linkindex.Index) linkindex.InlinkFilter {
	f.SourceDomain = index.GetDomain(f.SourceDomain)
	return linkindex.InlinkFilter(f)
}

// readInlinks reads one item more than query.limit, for paginateInlinks. Its count ignores the filter.
func (f inlinkFilter) readInlinks(ctx context.Context, reader client.Reader, index *linkindex.Index, query listQuery) (*api.InlinkList, error) {
	if f == (inlinkFilter{}) {
		count, links, err := linkindex.CountAndListInlinks(ctx, reader, query.url, query.after, query.limit+1)
		return newInlinkList(count, links), err
	}
	counts, err := linkindex.CountInlinks(ctx, reader, []string{query.url})
	if err != nil {
		return nil, err
	}
	links, err := index.ListFilteredInlinks(ctx, reader, query.url, f.resolveDomain(index), query.after, query.limit+1)
	return newInlinkList(counts[0], links), err
}
