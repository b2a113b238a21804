package htmlextract

import "golang.org/x/net/html/atom"

// noscriptContent is the state outside an HTML noscript element. A browser with scripts reads
// no markup inside it, so nothing that its content leaves unclosed continues after its end tag.
type noscriptContent struct {
	isOpen bool
	// suffix is the document from the end tag on, until the tokenizer reaches it.
	suffix                      []byte
	templateDepth, foreignDepth int
}

// enterNoscript limits the tokenizer to the content of the element whose start tag it has read.
func (e *extractor) enterNoscript() {
	if e.noscript.isOpen || e.options.XHTML {
		return
	}
	unread := e.tokenizer.unread
	length := findRawTextEnd(unread, atom.Noscript)
	e.tokenizer.unread = unread[:length]
	e.noscript = noscriptContent{isOpen: true, suffix: unread[length:], templateDepth: e.templateDepth, foreignDepth: len(e.foreign)}
}

// resumeAfterNoscript takes tokenEnd, and reports whether the document continues with the end tag of a noscript.
func (e *extractor) resumeAfterNoscript() bool {
	e.tokenizer.unread, e.noscript.suffix = e.noscript.suffix, nil
	return len(e.tokenizer.unread) > 0
}

// leaveNoscript closes the elements that the content left open.
func (e *extractor) leaveNoscript() {
	if e.noscript.isOpen {
		e.templateDepth, e.foreign = e.noscript.templateDepth, e.foreign[:min(len(e.foreign), e.noscript.foreignDepth)]
		e.noscript.isOpen = false
	}
}
