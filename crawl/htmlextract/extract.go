package htmlextract

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/net/html/atom"
	"golang.org/x/text/encoding/unicode"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/charset"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// Options holds what is known about a page from outside its text.
type Options struct {
	// QueryCharset is the charset in which the page was served, as returned by
	// DecodeDocument. nil means UTF-8.
	QueryCharset *charset.Charset
	// Robots has the directives of the X-Robots-Tag headers.
	Robots Robots
	// Canonical has the Link headers, which precede any link element.
	Canonical Canonical
	// XHTML makes a self-closing tag such as <script/> an empty element.
	XHTML bool
	// Refresh is the value of the Refresh header, which precedes any meta refresh.
	Refresh string
	// DetectsSelfRedirect makes a page a redirect to its own URL if it refreshes to that URL without a
	// fragment, and has no link and too little text to identify it. Any other such refresh is ignored.
	DetectsSelfRedirect bool
	// MaxMemoryBytes is that of crawl.LinkBuilder.
	MaxMemoryBytes int
	// KeepsInvalidBytes percent-encodes the bytes of a link that are not UTF-8, and hashes those of the
	// text as they are. Otherwise each is U+FFFD, as in a browser.
	KeepsInvalidBytes bool
}

// ExtractPage sets the links, the content hash and the declarations of change from
// document, the UTF-8 text of the page at change.URL. The results do not alias document.
// The only error is a *crawl.RejectionError for a page that needs a tree, and exceeds its limits.
//
// If the page refreshes to another URL with no delay, ExtractPage instead sets
// change.Kind to crawl.KindRedirect, and change.RedirectTo.
func ExtractPage(change *crawl.Change, document []byte, options Options) (crawl.LinkStats, error) {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	builder := crawl.AcquireLinkBuilder()
	defer builder.Release()
	page := &extractor{options: options, builder: builder, base: urlnorm.NewBase(change.URL, options.QueryCharset)}
	page.refresh.AddDirective(options.Refresh, page.base)
	page, err := page.extractDocument(change.URL, document)
	for err == nil && page.needsRescan {
		page, err = page.newPass(options).extractDocument(change.URL, document)
	}
	if err != nil {
		return crawl.LinkStats{}, err
	}
	target := page.refresh.Target
	if target != "" && target != change.URL {
		change.Kind, change.RedirectTo = crawl.KindRedirect, target
		return crawl.LinkStats{}, nil
	}
	stats := page.builder.Build(change)
	reloadsPage := target != "" && !page.refresh.HasFragment
	if reloadsPage && options.DetectsSelfRedirect && len(change.Links) == 0 && !page.text.isIdentifying() {
		change.Kind, change.RedirectTo = crawl.KindRedirect, target
		return crawl.LinkStats{}, nil
	}
	change.Noindex, change.DeclaredCanonicalURL = page.options.Robots.Noindex, page.options.Canonical.URL
	if page.options.Robots.Nofollow {
		for index := range change.Links {
			change.Links[index].Rel |= crawl.RelNofollow
		}
	}
	if page.text.isShort() {
		// A pass of its own, so that other pages do not pay for hashing their scripts.
		page = page.newPass(options)
		page.hasBase, page.text.includesResources = true, true
		if page, err = page.extractDocument(change.URL, document); err != nil {
			return crawl.LinkStats{}, err
		}
	}
	change.ContentHash = page.text.computeHash()
	return stats, nil
}

// extractor is the state of one pass over a document.
type extractor struct {
	options   Options
	tokenizer tokenizer
	builder   *crawl.LinkBuilder
	text      textHasher
	foreign   foreignStack
	refresh   Refresh

	base    *urlnorm.Base
	hasBase bool
	hasLink bool
	// needsRescan is set by a base element that follows a link.
	needsRescan bool
	// needsTree is set by an HTML tag inside a foreign element, and ends the pass of the tokenizer.
	needsTree bool

	// hiddenElement is set if the next text token is the content of an element
	// such as script.
	hiddenElement atom.Atom
	templateDepth int
	isInNoscript  bool
	// noscriptDepth differs from isInNoscript in nested elements, which only a browser without scripts has.
	noscriptDepth int
	noscript      noscriptContent
	isInBody      bool

	blocks blockStack
	link   openLink
}

// openLink is an a element whose end has not been reached.
type openLink struct {
	isOpen bool
	href   string
	rel    crawl.Rel
	anchor collapsedText
	// imageText is the first alt attribute with text among the images of the link.
	imageText string
	// outerBlockCount is the number of open block elements that enclose the link.
	outerBlockCount int
	// areas are the area elements inside the link, which follow it in document order.
	areas []areaLink
}

type areaLink struct {
	href, alt string
	rel       crawl.Rel
}

// newPass returns an extractor for the same document. It keeps the base and the refresh, in each of
// which the first element decides.
func (e *extractor) newPass(options Options) *extractor {
	return &extractor{options: options, builder: e.builder, base: e.base, hasBase: e.hasBase, refresh: e.refresh}
}

// extractDocument makes one pass, and returns the extractor that has its results.
func (e *extractor) extractDocument(pageURL string, document []byte) (*extractor, error) {
	e.startPass(pageURL)
	if e.scanTokens(document); !e.needsTree {
		return e, nil
	}
	// A foreign element starts the body, so the tokenizer has seen all that e.options takes from the head.
	page := e.newPass(e.options)
	page.isInBody, page.hasLink, page.text.includesResources = true, e.hasLink, e.text.includesResources
	page.startPass(pageURL)
	return page, page.scanTree(document)
}

func (e *extractor) startPass(pageURL string) {
	e.builder.MaxMemoryBytes = e.options.MaxMemoryBytes
	e.text.pending.keepsInvalidBytes = e.options.KeepsInvalidBytes
	e.builder.Reset(pageURL)
}

func (e *extractor) scanTokens(document []byte) {
	e.tokenizer = tokenizer{unread: document}
	if e.options.XHTML {
		e.tokenizer.xml = &xmlDocument{text: document}
	}
	for !e.needsRescan && !e.needsTree {
		e.tokenizer.allowsCDATA = e.options.XHTML || len(e.foreign) > 0
		token := e.tokenizer.readToken()
		hiddenElement := e.hiddenElement
		e.hiddenElement = 0
		switch token {
		case tokenEnd:
			if !e.resumeAfterNoscript() {
				e.closeLink()
				return
			}
		case tokenText:
			if e.text.includesResources && isResourceText(hiddenElement) {
				e.text.addResource(e.tokenizer.decodeText())
			} else if hiddenElement == 0 && !e.foreign.isHidden() {
				e.addText(e.tokenizer.decodeText())
			}
		case tokenStartTag, tokenSelfClosingTag:
			e.handleStartTag(token == tokenSelfClosingTag)
		case tokenEndTag:
			e.handleEndTag()
		case tokenComment:
		}
	}
}

func isResourceText(element atom.Atom) bool { return element == atom.Title || element == atom.Script }

func (e *extractor) addText(text []byte) {
	if e.link.isOpen && len(e.link.anchor.text) <= crawl.MaxAnchorBytes {
		e.link.anchor.addText(text, crawl.MaxAnchorBytes+1)
	}
	if e.templateDepth == 0 && !e.isInNoscript {
		e.text.addText(text)
	}
}

func (e *extractor) handleStartTag(isSelfClosing bool) {
	element := e.tokenizer.element
	if e.foreign.isInForeignContent() && endsForeignContent(&e.tokenizer) {
		e.foreign.leaveForeignContent()
	}
	isForeignChild := e.foreign.isForeignChild(&e.tokenizer)
	isForeign := isForeignChild || element == atom.Svg || element == atom.Math
	isEmpty := isSelfClosing && (isForeign || e.options.XHTML)
	if isForeign && !isEmpty {
		e.foreign.pushElement(&e.tokenizer, !isForeignChild)
	} else if !isForeign && e.isAmbiguousTag() {
		e.needsTree = true
		return
	}
	containsMarkup := isForeign || isEmpty || element == atom.Noscript
	if containsMarkup {
		e.tokenizer.rawTextElement = 0
	}
	if element == atom.A {
		e.openLink(isForeign && !e.foreign.isInMathML())
		if isEmpty {
			e.closeLink()
		}
	}
	if !isForeign {
		e.handleHTMLElement(element, isEmpty)
	}
}

// isAmbiguousTag reports whether the effect of an HTML tag depends on the open HTML elements, which
// only a tree has. XHTML is nested as it is written.
func (e *extractor) isAmbiguousTag() bool { return len(e.foreign) > 0 && !e.options.XHTML }

func (e *extractor) handleHTMLElement(element atom.Atom, isEmpty bool) {
	if e.text.includesResources {
		e.addSourceAttribute(element)
	}
	switch element {
	case atom.Img, atom.Image:
		e.handleImage()
	case atom.Area:
		e.handleArea()
	case atom.Base:
		e.handleBase()
	case atom.Body:
		e.isInBody = true
	case atom.Link:
		e.handleLinkElement()
	case atom.Meta:
		e.handleMeta()
	case atom.Script, atom.Style, atom.Title, atom.Iframe, atom.Noembed, atom.Noframes:
		if !isEmpty {
			e.hiddenElement = element
		}
	case atom.Noscript:
		if e.isInNoscript = !isEmpty; !isEmpty {
			e.noscriptDepth++
			e.enterNoscript()
		}
	case atom.Template:
		if !isEmpty {
			e.templateDepth++
		}
	default:
		if isBlock(element) {
			e.handleBlockStart(element)
		}
	}
}

func (e *extractor) handleBlockStart(element atom.Atom) {
	if element == atom.Tr && e.templateDepth == 0 && e.blocks.isOpenInTable(atom.Tr) {
		e.handleBlockEnd(atom.Tr) // The end tag of a row is optional.
	}
	isTablePart := element == atom.Td || element == atom.Th || element == atom.Tr
	if isTablePart && len(e.blocks) <= e.link.outerBlockCount {
		e.closeLink()
	}
	e.link.outerBlockCount = min(e.link.outerBlockCount, e.blocks.pushElement(element))
	e.addText(space)
}

func (e *extractor) handleEndTag() {
	element := e.tokenizer.element
	if element == atom.P || element == atom.Br {
		e.foreign.leaveForeignContent()
	}
	isForeign := e.foreign.popElement(e.tokenizer.name)
	if e.needsTree = !isForeign && e.isAmbiguousTag(); !e.needsTree {
		e.closeElement(element, isForeign)
	}
}

func (e *extractor) closeElement(element atom.Atom, isForeign bool) {
	switch {
	case element == atom.A:
		e.closeLink()
	case element == atom.Noscript:
		// A browser with scripts reads no markup inside noscript, so any such tag ends it.
		if e.isInNoscript = false; !isForeign {
			e.noscriptDepth = max(0, e.noscriptDepth-1)
		}
		e.leaveNoscript()
	case element == atom.Template && !isForeign:
		e.templateDepth = max(0, e.templateDepth-1)
	case element == atom.Br:
		e.addText(space)
	case isBlock(element):
		e.handleBlockEnd(element)
	}
}

func (e *extractor) handleBlockEnd(element atom.Atom) {
	// The end of an enclosing block ends a link. An HTML5 parser opens a copy of it afterwards, except
	// after a table cell, and that copy supplies the anchor if the link has no text yet.
	if closesCell := e.blocks.popElement(element, e.link.outerBlockCount); len(e.blocks) < e.link.outerBlockCount {
		if e.link.outerBlockCount = len(e.blocks); closesCell || len(e.link.anchor.text) > 0 {
			e.closeLink()
		}
	}
	e.addText(space)
}

func (e *extractor) handleMeta() {
	if e.templateDepth > 0 {
		return
	}
	values, _ := e.tokenizer.readAttributes("name", "content", "http-equiv")
	e.options.Robots.AddMeta(string(values[0]), string(values[1]))
	// In noscript, a refresh is the fallback of a page that browsers do show.
	if e.noscriptDepth == 0 && bytes.EqualFold(values[2], []byte("refresh")) {
		e.refresh.AddDirective(string(values[1]), e.base)
	}
}

// handleLinkElement ignores the body, where the page's visitors may have written the markup.
func (e *extractor) handleLinkElement() {
	if e.isInBody || e.templateDepth > 0 || e.options.Canonical.URL != "" {
		return
	}
	values, _ := e.tokenizer.readAttributes("rel", "href")
	e.options.Canonical.AddLink(string(values[0]), string(values[1]), e.base)
	e.hasLink = e.hasLink || e.options.Canonical.URL != ""
}

func (e *extractor) handleImage() {
	if e.link.isOpen && e.link.imageText == "" {
		values, _ := e.tokenizer.readAttributes("alt")
		e.link.imageText = CollapseAnchor(values[0])
	}
}

// addSourceAttribute consumes the attributes of an element that embeds a resource.
// Lazy loaders keep the URL in data-src, beside a src that all pages share.
func (e *extractor) addSourceAttribute(element atom.Atom) {
	switch element {
	case atom.Img, atom.Script, atom.Iframe, atom.Frame, atom.Embed, atom.Object, atom.Video, atom.Audio, atom.Source:
		values, _ := e.tokenizer.readAttributes("src", "data-src", "data")
		for _, value := range values {
			e.text.addResource(value)
		}
	default:
	}
}

func (e *extractor) escapeReference(reference string) string {
	if utf8.ValidString(reference) {
		return reference
	} else if e.options.KeepsInvalidBytes {
		return urlnorm.EscapeInvalidUTF8(reference)
	}
	// Unlike Go's conversions, this decoder replaces a truncated sequence with one U+FFFD, as browsers do.
	replaced, _ := unicode.UTF8.NewDecoder().String(reference)
	return replaced
}

func (e *extractor) handleBase() {
	values, hasHref := e.tokenizer.readAttributes("href")
	if hasHref && !e.hasBase && e.templateDepth == 0 {
		e.base, e.hasBase, e.needsRescan = e.base.Rebase(e.escapeReference(string(values[0]))), true, e.hasLink
	}
}

func (e *extractor) openLink(isSVG bool) {
	e.closeLink()
	values, hasHref := e.tokenizer.readAttributes("href", "rel")
	if !hasHref && isSVG {
		values, hasHref = e.tokenizer.readAttributes("xlink:href", "rel")
	}
	if hasHref {
		e.link = openLink{
			isOpen: true,
			href:   string(values[0]),
			rel:    crawl.ParseRel(string(values[1])),
			anchor: collapsedText{text: e.link.anchor.text[:0]},

			outerBlockCount: len(e.blocks),
		}
	}
}

func (e *extractor) handleArea() {
	if values, hasHref := e.tokenizer.readAttributes("href", "rel", "alt"); hasHref {
		e.link.areas = append(e.link.areas, areaLink{href: string(values[0]), alt: CollapseAnchor(values[2]), rel: crawl.ParseRel(string(values[1]))})
		if !e.link.isOpen || len(e.link.areas) >= crawl.MaxLinksPerPage {
			e.closeLink()
		}
	}
}

func (e *extractor) closeLink() {
	if e.link.isOpen {
		e.link.isOpen = false
		e.addLink(e.link.href, string(e.link.anchor.text), e.link.imageText, e.link.rel)
	}
	for _, area := range e.link.areas {
		e.addLink(area.href, "", area.alt, area.rel)
	}
	e.link.areas = e.link.areas[:0]
}

func (e *extractor) addLink(href, text, imageText string, rel crawl.Rel) {
	e.hasLink = true
	e.builder.AddElement(e.base, e.escapeReference(href), text, imageText, rel)
}
