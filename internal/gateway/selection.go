package gateway

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// getFilter returns the parameters domain and url_prefix, normalized.
func (s *service) getFilter(ctx context.Context, incoming *request) (filter linkindex.Filter, err error) {
	if filter.Domain, err = s.getDomainFilter(ctx, incoming, "domain"); err != nil {
		return filter, err
	}
	if incoming.parameters.Has("url_prefix") {
		filter.URLPrefix, err = incoming.getURLPrefix()
	}
	return filter, err
}

// getDomainFilter returns the registrable domain in the parameter name, or "" if that is absent. It
// rejects any other host, because the filter would also select all other hosts of its domain.
func (s *service) getDomainFilter(ctx context.Context, incoming *request, name string) (string, error) {
	host, err := incoming.getOptionalHost(name)
	if host == "" {
		return "", err
	}
	// This may be the gateway's first request since a restore replaced the suffix list.
	if err := s.index.RefreshInCurrentHistory(ctx); err != nil {
		return "", err
	}
	if domain := s.index.GetDomain(host); domain != host {
		return "", newInvalidRequestError("parameter %s is %q, a host in the domain %q; name that domain", name, host, domain)
	}
	return host, nil
}

func (r *request) getPartition() (partition client.Partition, err error) {
	if text := r.parameters.Get("partition"); r.parameters.Has("partition") {
		if partition, err = client.ParsePartition(text, client.MaxPartitionCount); err != nil {
			err = newInvalidRequestError("parameter partition is %.100q, %v", text, err)
		}
	}
	return partition, err
}
