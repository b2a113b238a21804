package ranking

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Anchor is the text of Links external links to one target.
type Anchor struct {
	Text  string
	Links int64
}

// Features describes the external links to Target.
type Features struct {
	Target                                                     string
	ExternalInlinks, FollowedExternalInlinks, ReferringDomains int64
	// Anchors has the MaxAnchors commonest anchors that are not empty, with ties in byte order.
	Anchors []Anchor
}

// DomainLink counts the links from one domain to another.
type DomainLink struct {
	SourceDomain, TargetDomain string
	Links, FollowedLinks       int64
}

// DecodeFeatures decodes a cell of TargetTable, or fails with a *schema.MalformedRowError. The
// anchors alias cell.Value. The view has no row for a result without external links.
func DecodeFeatures(cell client.Cell) (Features, error) {
	var buffer [MaxAnchors]member
	target, isValid := schema.DecodeURLKey(cell.Row)
	stored, err := decodeSummary(cell, buffer[:])
	if err != nil || !isValid {
		return Features{}, &schema.MalformedRowError{Key: cell.Key}
	}
	features := Features{target, stored.fields[linkField], stored.fields[followedField], stored.fields[referrerField], make([]Anchor, len(stored.members))}
	for index, anchor := range stored.members {
		features.Anchors[index] = Anchor{anchor.name, anchor.count}
	}
	return features, nil
}

// GetFeatures reads one cell for each of targets, which are normalized URLs.
func GetFeatures(ctx context.Context, reader client.Reader, targets []string) ([]Features, error) {
	keys, err := schema.BuildURLKeys(TargetTable, targets, schema.ValueColumn)
	if err != nil {
		return nil, err
	}
	cells, err := reader.BatchGet(ctx, keys)
	features := make([]Features, len(cells))
	for index := 0; index < len(cells) && err == nil; index++ {
		features[index], err = DecodeFeatures(cells[index])
	}
	return features, err
}

// CountReferringDomains returns the number of other domains that link to each of names.
func CountReferringDomains(ctx context.Context, reader client.Reader, names []string) ([]int64, error) {
	cells, err := reader.BatchGet(ctx, buildKeys(domainTable, names))
	counts := make([]int64, len(cells))
	var stored summary
	for index := 0; index < len(cells) && err == nil; index++ {
		stored, err = decodeSummary(cells[index], stored.members)
		counts[index] = stored.fields[referrerField]
	}
	return counts, err
}

// DecodeDomainLink decodes a cell of PairTable, or fails with a *schema.MalformedRowError. The
// view has no row for a result without links.
func DecodeDomainLink(cell client.Cell) (DomainLink, error) {
	targetDomain, sourceDomain, isValid := splitParts(cell.Row)
	stored, err := decodeSummary(cell, nil)
	if err != nil || !isValid {
		return DomainLink{}, &schema.MalformedRowError{Key: cell.Key}
	}
	return DomainLink{sourceDomain, targetDomain, stored.fields[linkField], stored.fields[followedField]}, nil
}

// GetReferrerRange returns the rows of PairTable that have targetDomain.
func GetReferrerRange(targetDomain string) client.Range {
	return client.NewPrefixRange(PairTable, joinParts(targetDomain, ""))
}

// ListReferrers returns up to limit of the domains that link to targetDomain and follow afterDomain
// in byte order. A limit of zero means all.
func ListReferrers(ctx context.Context, reader client.Reader, targetDomain, afterDomain string, limit int) ([]DomainLink, error) {
	rows := GetReferrerRange(targetDomain)
	rows.Start, rows.Column, rows.Limit = rows.Start+afterDomain+"\x00", schema.ValueColumn, limit
	return schema.CollectRows(schema.DecodeRows(reader.Scan(ctx, rows), DecodeDomainLink))
}
