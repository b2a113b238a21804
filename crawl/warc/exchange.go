package warc

import (
	"net/url"
	"strings"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// Role is the function of a record in the pairing of requests and responses.
type Role uint8

const (
	// RoleResponse is that of a response or a revisit.
	RoleResponse Role = iota
	// RoleRequest is that of an intact request.
	RoleRequest
	// RoleDamage stands for a range of the input that is not read.
	RoleDamage
	// RoleDamagedRequest is RoleDamage for a range that starts with a request.
	RoleDamagedRequest
	// RoleWarcinfo starts a file, also within a concatenation.
	RoleWarcinfo
	// RoleUnknownDamage is RoleDamage for a range that may start with a request.
	RoleUnknownDamage
	// RoleMetadata is that of a record which a response may name, although it is no request.
	RoleMetadata
)

// Exchange has the fields of a record by which requests and responses are paired.
type Exchange struct {
	Role                       Role
	RecordID, WarcinfoID, Date string
	// TargetURI is normalized and unescaped, since a writer may spell a request's URL differently from its response's.
	TargetURI string
	// ConcurrentIDs are the other records that its WARC-Concurrent-To fields name.
	ConcurrentIDs []string
	// IsFromWget is set for a warcinfo record of GNU Wget, which records every request.
	IsFromWget bool
	// Request is the kind of a request. For a response, pairing sets it to that of the linked request.
	Request RequestKinds

	// The remaining fields describe a response.

	// ExpectsRequest is set by pairing if its file shows that a request may have been recorded for it.
	ExpectsRequest bool
	// ChangesPage is set if it replaces or deletes a page.
	ChangesPage bool
	// IsOtherDocument is set if its change says that its URL is not HTML.
	IsOtherDocument bool
	// IsFragment is set if its HTML is not that of a whole page.
	IsFragment bool
	// MayLackStart is set if RequestResumed invalidates it.
	MayLackStart bool
}

// DescribeExchange returns the Exchange of record as far as its headers determine it, or nil if it
// has none. It parses no page.
func DescribeExchange(record *Record) *Exchange {
	capture, _ := parseCapture(record) // The header is valid in any case.
	return capture.getExchange(record, Result{})
}

func (c *capture) getExchange(record *Record, result Result) *Exchange {
	var exchange *Exchange
	switch {
	case c.recordType == typeWarcinfo:
		exchange = &Exchange{Role: RoleWarcinfo, IsFromWget: wgetWarcinfoPattern.Match(record.block)}
	case c.recordType == typeRequest && record.IsCorrupt():
		return &Exchange{Role: RoleDamagedRequest}
	case c.recordType == typeRequest:
		exchange = &Exchange{Role: RoleRequest, Request: c.classifyRequest()}
	case (c.recordType == typeResponse || c.recordType == typeRevisit) && c.skipReason != SkipNonHTTP:
		exchange = &Exchange{Role: RoleResponse, MayLackStart: c.mayLackStart(), IsFragment: result.isFragment}
	case c.recordType == typeMetadata:
		return &Exchange{Role: RoleMetadata, RecordID: strings.Clone(c.header.getURI("WARC-Record-ID"))}
	default:
		return nil
	}
	if change := result.Change; change != nil {
		exchange.ChangesPage = change.Kind != crawl.KindNotModified
		exchange.IsOtherDocument = change.DeletionReason == crawl.DeletionNonHTML
	}
	// The strings are cloned, so that they do not retain the whole header.
	cloneURI := func(name string) string { return strings.Clone(c.header.getURI(name)) }
	exchange.RecordID, exchange.WarcinfoID, exchange.TargetURI = cloneURI("WARC-Record-ID"), cloneURI("WARC-Warcinfo-ID"), normalizeTargetURI(cloneURI("WARC-Target-URI"))
	exchange.Date = strings.Clone(c.header.getValue("WARC-Date"))
	for _, value := range c.header.listValues("WARC-Concurrent-To") {
		if recordID := trimURI(value); recordID != "" && recordID != exchange.RecordID {
			exchange.ConcurrentIDs = append(exchange.ConcurrentIDs, strings.Clone(recordID))
		}
	}
	return exchange
}

func normalizeTargetURI(uri string) string {
	normalized, err := urlnorm.Normalize(uri)
	if err != nil {
		return uri
	}
	unescaped, _ := url.PathUnescape(normalized) // Normalize leaves only valid escapes.
	return unescaped
}
