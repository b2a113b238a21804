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
	// RoleWarcinfo starts a file, also within a concatenation.
	RoleWarcinfo
	// RoleDamage stands for one record that is not read, and is no request. All later roles are damage too.
	RoleDamage
	// RoleLongDamage stands for an unread range that starts with such a record, and may contain others.
	RoleLongDamage
	// RoleDamagedRequest stands for an unread range that starts with a request.
	RoleDamagedRequest
	// RoleUnknownDamage stands for an unread range that may start with a request.
	RoleUnknownDamage
	// RoleUnreadInput stands for an input or a ZIP entry that is not recognized, and may be WARC.
	RoleUnreadInput
)

// damageTypeByRole has the WARC-Type of each record of NewDamageRecord.
var damageTypeByRole = map[Role]string{
	RoleDamage: "cutwater-damage", RoleLongDamage: "cutwater-long-damage", RoleDamagedRequest: "cutwater-damaged-request",
	RoleUnknownDamage: "cutwater-unknown-damage", RoleUnreadInput: "cutwater-unread-input",
}

// NewDamageRecord returns a record that stands for unread input among the intact records. Its
// DescribeExchange has role.
func NewDamageRecord(role Role) *Record {
	return newRecord(header{{"WARC-Type", damageTypeByRole[role]}}, nil)
}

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

	IsRevisit bool
	// ExpectsRequest is set by pairing if its file shows that a request may have been recorded for it.
	ExpectsRequest bool
	// IsAmongRequests is set by pairing if its file has requests, or ExpectsRequest is set.
	IsAmongRequests bool
	// NamesItsRequest is set by pairing if its writer links each response, so that no other request is its own.
	NamesItsRequest bool
	// FallbackRequest is set by pairing to the kinds of the requests that an ID links to it, but that
	// have another URL or another response. It applies if its own URL has no unlinked request.
	FallbackRequest RequestKinds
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
	for role, recordType := range damageTypeByRole {
		if capture.recordType == recordType {
			return &Exchange{Role: role}
		}
	}
	return capture.getExchange(record, Result{})
}

func (c *capture) getExchange(record *Record, result Result) *Exchange {
	var exchange *Exchange
	switch {
	case c.hasUnknownType:
		return &Exchange{Role: RoleUnknownDamage}
	case c.recordType == typeWarcinfo:
		exchange = &Exchange{Role: RoleWarcinfo, IsFromWget: wgetWarcinfoPattern.Match(record.block)}
	case c.recordType == typeRequest && record.IsCorrupt():
		return &Exchange{Role: RoleDamagedRequest}
	case c.recordType == typeRequest:
		exchange = &Exchange{Role: RoleRequest, Request: c.classifyRequest()}
	case (c.recordType == typeResponse || c.recordType == typeRevisit) && c.skipReason != SkipNonHTTP:
		exchange = &Exchange{Role: RoleResponse, MayLackStart: c.mayLackStart(), IsFragment: result.isFragment}
		exchange.IsRevisit = c.recordType == typeRevisit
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
