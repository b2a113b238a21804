package main

import (
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/crawl"
)

// rowID is a uuid column.
type rowID = [16]byte

func hashName(name string) rowID { return xxh3.HashString128(name).Bytes() }

// hashURL returns 32 bits of a hash of domain, then 96 bits of a hash of url.
func hashURL(url, domain string) rowID {
	id := hashName(url)
	binary.BigEndian.PutUint32(id[:], uint32(xxh3.HashString(domain)))
	return id
}

// encodeLinks returns the value of pages.links, which is never nil.
func encodeLinks(links []crawl.Link) []byte {
	encoded := make([]byte, 0, 128*len(links))
	for _, link := range links {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(link.URL)))
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(link.Anchor)))
		encoded = append(append(append(encoded, byte(link.Rel)), link.URL...), link.Anchor...)
	}
	return encoded
}

func decodeLinks(encoded string) []crawl.Link {
	links := make([]crawl.Link, 0, len(encoded)/80)
	for encoded != "" {
		urlEnd := 5 + int(encoded[0])<<8 + int(encoded[1])
		anchorEnd := urlEnd + int(encoded[2])<<8 + int(encoded[3])
		links = append(links, crawl.Link{URL: encoded[5:urlEnd], Anchor: encoded[urlEnd:anchorEnd], Rel: crawl.Rel(encoded[4])})
		encoded = encoded[anchorEnd:]
	}
	return links
}

const selectPages = "SELECT url, fetched_at_ns, kind, redirect_to, content_hash, links FROM pages"

// scanPage reads a row of selectPages.
func scanPage(row pgx.CollectableRow) (*crawl.Change, error) {
	var page crawl.Change
	var fetchedAt int64
	var kind int16
	var links []byte
	err := row.Scan(&page.URL, &fetchedAt, &kind, &page.RedirectTo, &page.ContentHash, &links)
	page.FetchedAt, page.Kind, page.Links = time.Unix(0, fetchedAt), crawl.Kind(kind), decodeLinks(string(links))
	return &page, err
}
