package gateway

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

// getFilter returns the parameters domain and url_prefix, normalized.
func (s *service) getFilter(ctx context.Context, incoming *request) (filter linkindex.Filter, err error) {
	if host, err := incoming.getOptionalHost("domain"); err != nil {
		return filter, err
	} else if host != "" {
		// This may be the gateway's first request since a restore replaced the suffix list.
		if err := s.index.RefreshInCurrentHistory(ctx); err != nil {
			return filter, err
		}
		filter.Domain = s.index.GetDomain(host)
	}
	if incoming.parameters.Has("url_prefix") {
		filter.URLPrefix, err = incoming.getURLPrefix()
	}
	return filter, err
}

func (r *request) getPartition() (partition client.Partition, err error) {
	if text := r.parameters.Get("partition"); r.parameters.Has("partition") {
		if partition, err = client.ParsePartition(text, client.MaxPartitionCount); err != nil {
			err = newInvalidRequestError("parameter partition is %.100q, %v", text, err)
		}
	}
	return partition, err
}
