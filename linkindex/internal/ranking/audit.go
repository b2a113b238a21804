package ranking

import (
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Audit translates stored entries into quantities, one entry at a time and without a read. The
// views are correct if, for each quantity, the stored amounts sum to the expected ones, which
// include those that the caller recomputes from the pages. Applying an update leaves the
// difference of the two sums unchanged, so a correction stays valid under load. That may fail for a
// damaged row, so a repair applies its corrections and verifies again.
type Audit struct {
	// Domains may be nil for a caller that only sums the amounts of each Kind.
	Domains *domain.Resolver
	// AddStored gets the stored and the queued amounts, and AddExpected those that an entry implies
	// for other rows. The strings of a quantity are valid only during the call.
	AddStored, AddExpected func(quantity Quantity, amount int64)
}

// AddEntry takes an entry of any of Tables, or of schema.ClusterSizeTable. One that is not valid
// adds nothing. needsCheck reports that its key must be passed to FindDefects.
func (a *Audit) AddEntry(entry *client.Entry) (isValid, needsCheck bool) {
	cell := client.Cell{Key: schema.AliasEntryKey(entry), Value: entry.Value, Exists: true}
	switch cell.Table = schema.AliasString(entry.Table); {
	case cell.Column != schema.ValueColumn:
	case cell.Table == schema.ClusterSizeTable:
		return true, len(entry.Sum) > 0 && entry.Sum[0] >= minRankedClusterSize
	case entry.Sum == nil:
		return a.addCell(cell)
	case cell.Table == updateTable:
		a.AddStored(Quantity{Kind: kindQueuedCells, Key: cell.Row}, entry.Sum[0])
	}
	return true, false
}

func (a *Audit) addCell(cell client.Cell) (isValid, needsCheck bool) {
	switch cell.Table {
	case updateTable:
		return a.addUpdates(cell), true
	case rankTable, anchorOrderTable:
		a.AddStored(Quantity{kindIndexRow, cell.Table, cell.Row}, 1)
		return true, false
	case anchorTable, pairTargetTable, clusterTable:
		count, err := decodeCount(cell)
		return err == nil && a.addCount(cell.Key, count), cell.Table == clusterTable
	default:
		var buffer [MaxAnchors]member
		stored, err := decodeSummary(cell, buffer[:])
		isValid = err == nil && hasValidMembers(stored.members) && a.addSummary(cell.Key, stored)
		return isValid, stored.fields[overflowField] != 0 && cell.Table != domainTable
	}
}

func (a *Audit) getDomain(url string) string {
	if a.Domains == nil {
		return ""
	}
	return getURLDomain(a.Domains, url)
}

func hasValidMembers(members []member) bool {
	return slices.IsSortedFunc(members, compareMembers) && (len(members) == 0 || members[len(members)-1].count > 0)
}

func (a *Audit) addFields(stored summary, key, subkey string, kinds ...Kind) {
	for _, kind := range kinds {
		if amount := stored.fields[fieldByKind[kind]]; amount != 0 {
			a.AddStored(Quantity{kind, key, subkey}, amount)
		}
	}
}

func (a *Audit) expectIndexRow(table, row string) {
	if row != "" {
		a.AddExpected(Quantity{kindIndexRow, table, row}, 1)
	}
}

func (a *Audit) addSummary(key client.Key, stored summary) (isValid bool) {
	switch key.Table {
	case TargetTable:
		return a.addTarget(key.Row, stored)
	case PairTable:
		return a.addPair(key.Row, stored)
	default:
		a.addFields(stored, key.Row, "", kindDomainReferrers)
		a.expectIndexRow(rankTable, buildRankRow(getDomainPosition(stored.fields), key.Row))
		for _, position := range stored.members {
			a.AddStored(Quantity{kindRankedURLs, key.Row, position.name}, position.count)
		}
		return true
	}
}

func decodeTargetRow(row string) (url string, isValid bool) {
	url, isValid = schema.DecodeURLKey(row)
	return url, isValid && schema.IsValidURL(url)
}

func (a *Audit) addTarget(row string, stored summary) (isValid bool) {
	url, isValid := decodeTargetRow(row)
	if !isValid || len(stored.members) > MaxAnchors {
		return false
	}
	a.addFields(stored, url, "", KindExternalLinks, KindFollowedLinks, KindReferringDomains, KindPageState, kindOverflowAnchors)
	for _, anchor := range stored.members {
		a.AddStored(Quantity{KindAnchorLinks, url, anchor.name}, anchor.count)
	}
	if position := getTargetPosition(stored.fields); position != "" {
		domainName := a.getDomain(url)
		a.AddExpected(Quantity{kindRankedURLs, domainName, position}, 1)
		a.expectIndexRow(rankTable, position+domainName+domainSeparator+url)
	}
	return true
}

// decodePairTarget returns the URL of a member of a pair.
func (a *Audit) decodePairTarget(name, targetDomain string) (url string, isValid bool) {
	url, isValid = insertDomain(name, targetDomain)
	return url, isValid && (a.Domains == nil || a.getDomain(url) == targetDomain)
}

func (a *Audit) addPair(row string, stored summary) (isValid bool) {
	targetDomain, sourceDomain, isValid := splitParts(row)
	for index := 0; index < len(stored.members) && isValid; index++ {
		stored.members[index].name, isValid = a.decodePairTarget(stored.members[index].name, targetDomain)
	}
	if !isValid {
		return false
	}
	if a.addFields(stored, targetDomain, sourceDomain, KindPairLinks, KindPairFollowedLinks, kindOverflowTargets); stored.fields[linkField] > 0 {
		a.AddExpected(Quantity{Kind: kindDomainReferrers, Key: targetDomain}, 1)
	}
	for _, target := range stored.members {
		a.addSourceLinks(target.name, sourceDomain, target.count)
	}
	return true
}

func (a *Audit) addSourceLinks(target, sourceDomain string, linkCount int64) {
	if a.AddStored(Quantity{KindSourceLinks, target, sourceDomain}, linkCount); linkCount > 0 {
		a.AddExpected(Quantity{Kind: KindReferringDomains, Key: target}, 1)
	}
}

func (a *Audit) addCount(key client.Key, count int64) (isValid bool) {
	if key.Table == clusterTable {
		a.expectIndexRow(rankTable, buildClusterRankRow(key.Row, count))
		return true
	}
	ownerRow, name, _ := splitParts(key.Row)
	if key.Table == anchorTable {
		url, isValid := decodeTargetRow(ownerRow)
		if isValid {
			a.AddStored(Quantity{KindAnchorLinks, url, name}, count)
			a.AddExpected(Quantity{Kind: kindOverflowAnchors, Key: url}, 1)
			a.expectIndexRow(anchorOrderTable, buildAnchorOrderRow(ownerRow, name, count))
		}
		return isValid
	}
	targetDomain, sourceDomain, isPair := splitParts(ownerRow)
	url, isValid := a.decodePairTarget(name, targetDomain)
	if isPair && isValid {
		a.addSourceLinks(url, sourceDomain, count)
		a.AddExpected(Quantity{kindOverflowTargets, targetDomain, sourceDomain}, 1)
	}
	return isPair && isValid
}

func (a *Audit) addUpdates(cell client.Cell) (isValid bool) {
	bucketRow, _, hasSeparator := strings.Cut(cell.Row, bucketSeparator)
	if !hasSeparator || !slices.Contains(bucketRows[:], bucketRow) || decodeUpdates(cell, discardingSink{}) != nil {
		return false
	}
	a.AddExpected(Quantity{Kind: kindQueuedCells, Key: bucketRow}, 1)
	return decodeUpdates(cell, queuedAmounts{audit: a}) == nil
}

// queuedAmounts counts updates as if they were stored.
type queuedAmounts struct {
	discardingSink
	audit *Audit
}

func (q queuedAmounts) addAmount(quantity Quantity, amount int64) {
	q.audit.AddStored(quantity, amount)
}

func (q queuedAmounts) addLink(added link, amount int64) {
	targetDomain := q.audit.getDomain(added.target)
	q.addAmount(Quantity{Kind: KindExternalLinks, Key: added.target}, amount)
	q.addAmount(Quantity{KindSourceLinks, added.target, added.sourceDomain}, amount)
	q.addAmount(Quantity{KindPairLinks, targetDomain, added.sourceDomain}, amount)
	if added.isFollowed {
		q.addAmount(Quantity{Kind: KindFollowedLinks, Key: added.target}, amount)
		q.addAmount(Quantity{KindPairFollowedLinks, targetDomain, added.sourceDomain}, amount)
	}
	if added.anchor != "" {
		q.addAmount(Quantity{KindAnchorLinks, added.target, added.anchor}, amount)
	}
}
