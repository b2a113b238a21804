// Package reference recomputes the export files from JSON Lines input, in
// memory, and compares them with an export. It is the oracle of the end-to-end
// tests, so it imports nothing from this module and shares no logic with the index.
//
// It accepts the part of the input format that needs no parser of URLs or HTML:
// absolute URLs that are already normalized, no "html" field, and pages within
// the limits. Where two different versions of a page tie on fetch time and kind,
// it reports an error instead of choosing.
package reference

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const maxLineBytes = 64 << 20

// pageLine is a line of the input, or of pages.jsonl.
type pageLine struct {
	URL         string    `json:"url"`
	FetchedAt   time.Time `json:"fetched_at"`
	ContentHash string    `json:"content_hash"`
	// Links is nil unless the page is live.
	Links       []link    `json:"links"`
	RedirectTo  string    `json:"redirect_to"`
	Deleted     bool      `json:"deleted"`
	HTML        *string   `json:"html"`
	NotModified bool      `json:"not_modified"`
	LastSeenAt  time.Time `json:"last_seen_at"`
	declarations
}

// declarations is what a live page says about itself.
type declarations struct {
	DeclaredCanonicalURL string `json:"declared_canonical_url"`
	Noindex              bool   `json:"noindex"`
	Metadata             string `json:"metadata"`
}

type link struct {
	URL    string   `json:"url"`
	Anchor string   `json:"anchor"`
	Rel    []string `json:"rel"`
}

// UnmarshalJSON accepts an object or a bare URL string.
func (l *link) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		return json.Unmarshal(text, &l.URL)
	}
	type object link
	return json.Unmarshal(text, (*object)(l))
}

// Index holds the winning version of every page. The zero value is empty. Its
// methods must not be called concurrently.
type Index struct {
	pages map[string]*pageLine
	// not-modified records has the latest time at which each URL was seen unchanged.
	notModifiedRecords map[string]time.Time
}

// AddChanges applies the changes in input, which holds JSON Lines. The result
// depends neither on their order nor on repetitions.
func (x *Index) AddChanges(input io.Reader) error {
	if x.pages == nil {
		x.pages, x.notModifiedRecords = map[string]*pageLine{}, map[string]time.Time{}
	}
	var mutex sync.Mutex
	return forEachLine(input, func(line []byte) error {
		page := &pageLine{}
		if err := json.Unmarshal(line, page); err != nil {
			return err
		}
		if err := page.validate(); err != nil {
			return err
		}
		page.mergeLinks()
		mutex.Lock()
		defer mutex.Unlock()
		return x.applyChange(page)
	})
}

func (x *Index) applyChange(page *pageLine) error {
	seenAt := page.LastSeenAt
	if page.NotModified && page.FetchedAt.After(seenAt) {
		seenAt = page.FetchedAt
	}
	if !page.Deleted && seenAt.After(x.notModifiedRecords[page.URL]) {
		x.notModifiedRecords[page.URL] = seenAt
	}
	if page.LastSeenAt = (time.Time{}); page.NotModified {
		return nil
	}
	order := 1
	stored := x.pages[page.URL]
	if stored != nil {
		if order = page.FetchedAt.Compare(stored.FetchedAt); order == 0 {
			order = page.getPrecedence() - stored.getPrecedence()
		}
	}
	if order > 0 {
		x.pages[page.URL] = page
	} else if order == 0 && page.formatValue() != stored.formatValue() {
		return fmt.Errorf("two versions of %s tie at %s", page.URL, page.FetchedAt)
	}
	return nil
}

// getPrecedence orders versions with one fetch time: live, redirect, deletion.
func (p *pageLine) getPrecedence() int {
	switch {
	case p.Deleted:
		return 0
	case p.RedirectTo != "":
		return 1
	}
	return 2
}

func (p *pageLine) validate() error {
	kindCount := 0
	for _, isPresent := range []bool{p.Links != nil, p.RedirectTo != "", p.Deleted, p.NotModified} {
		if isPresent {
			kindCount++
		}
	}
	if kindCount != 1 || p.HTML != nil || p.FetchedAt.IsZero() {
		return errors.New("expected fetched_at and exactly one of links, redirect_to, deleted and not_modified")
	}
	for _, current := range append([]link{{URL: p.URL}}, p.Links...) {
		if !strings.HasPrefix(current.URL, "http://") && !strings.HasPrefix(current.URL, "https://") {
			return fmt.Errorf("URL %q is not absolute", current.URL)
		}
	}
	return nil
}

// mergeLinks drops self-links and merges the copies of each link. A page that is
// not live loses its content hash and its declarations.
func (p *pageLine) mergeLinks() {
	if p.Links == nil {
		p.ContentHash, p.declarations = "", declarations{}
		return
	}
	copiesByTarget := map[string][]link{}
	for _, current := range p.Links {
		if current.URL != p.URL {
			copiesByTarget[current.URL] = append(copiesByTarget[current.URL], current)
		}
	}
	p.Links = make([]link, 0, len(copiesByTarget))
	for _, copies := range copiesByTarget {
		merged := link{URL: copies[0].URL, Anchor: copies[0].Anchor}
		for _, flag := range []string{"nofollow", "sponsored", "ugc"} {
			flaggedCount := 0
			for _, current := range copies {
				if slices.Contains(current.Rel, flag) {
					flaggedCount++
				}
			}
			if flaggedCount == len(copies) || flaggedCount > 0 && flag != "nofollow" {
				merged.Rel = append(merged.Rel, flag)
			}
		}
		p.Links = append(p.Links, merged)
	}
}

// forEachLine calls handle concurrently for the lines of input that are not blank.
func forEachLine(input io.Reader, handle func(line []byte) error) error {
	const batchBytes = 256 << 10
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var batch []byte
	lineCount, firstLineNumber := 0, 1
	handleBatch := func() {
		text, lineNumber := batch, firstLineNumber
		batch, firstLineNumber = nil, lineCount+1
		group.Go(func() error {
			for line := range bytes.Lines(text) {
				if line = bytes.TrimSpace(line); len(line) > 0 {
					if err := handle(line); err != nil {
						return fmt.Errorf("line %d: %w", lineNumber, err)
					}
				}
				lineNumber++
			}
			return nil
		})
	}
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, batchBytes), maxLineBytes)
	for scanner.Scan() {
		lineCount++
		if batch = append(append(batch, scanner.Bytes()...), '\n'); len(batch) >= batchBytes {
			handleBatch()
		}
	}
	handleBatch()
	return errors.Join(group.Wait(), scanner.Err())
}
