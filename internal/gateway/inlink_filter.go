package gateway

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

type inlinkFilter linkindex.InlinkFilter

func (s *queryService) getInlinkFilter(ctx context.Context, r *request) (inlinkFilter, error) {
	isExternal, externalErr := r.getBool("external")
	domain, domainErr := s.getDomainFilter(ctx, r, "source_domain")
	maxPerDomain, limitErr := r.getInteger("per_domain", 0, 1, api.MaxListLimit)
	filter := inlinkFilter{IsExternal: isExternal, SourceDomain: domain, MaxPerDomain: int(maxPerDomain)}
	return filter, cmp.Or(externalErr, domainErr, limitErr)
}

// qualifyView keeps the cursors of lists with different filters apart.
func (f inlinkFilter) qualifyView(view string) string {
	if f == (inlinkFilter{}) {
		return view
	}
	return fmt.Sprintf("%s with external=%t, source_domain=%q and per_domain=%d", view, f.IsExternal, f.SourceDomain, f.MaxPerDomain)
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
	links, err := index.ListFilteredInlinks(ctx, reader, query.url, linkindex.InlinkFilter(f), query.after, query.limit+1)
	return newInlinkList(counts[0], links), err
}
