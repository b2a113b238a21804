package htmlextract

import (
	"bytes"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"
)

type tokenType uint8

const (
	tokenEnd tokenType = iota
	tokenText
	tokenStartTag
	tokenSelfClosingTag
	tokenEndTag
	// tokenComment is also that of a document type and of a processing instruction.
	tokenComment
)

// tokenizer splits a document that is in memory. It copies nothing, and decodes only the text and
// the attributes that its user reads. Its tokens decide the content hash, which is stored.
// FuzzTokenizer compares them with those of golang.org/x/net/html.
type tokenizer struct {
	unread []byte
	// allowsCDATA makes a CDATA section text, and not a comment.
	allowsCDATA bool
	// xml is nil unless the document is XHTML.
	xml *xmlDocument
	// rawTextElement is set after the start tag of an element whose content is not markup, such
	// as script. The user may clear it.
	rawTextElement atom.Atom

	// These describe the current tag. name is in lower case.
	element          atom.Atom
	name, attributes []byte
	// node replaces attributes if the tag stands for an element of a tree.
	node *html.Node
	// These describe the current text.
	text                           []byte
	replacesNUL, decodesReferences bool

	nameBuffer []byte
}

// readToken advances to the next token. An unterminated tag ends the document.
func (t *tokenizer) readToken() tokenType {
	if element := t.rawTextElement; element != 0 {
		t.rawTextElement = 0
		length := findRawTextEnd(t.unread, element)
		if t.xml != nil && element != atom.Plaintext {
			length = t.xml.correctTextEnd(t.unread, element, length)
		}
		if length > 0 {
			t.replacesNUL, t.decodesReferences = true, element == atom.Textarea || element == atom.Title
			t.text, t.unread = t.unread[:length], t.unread[length:]
			return tokenText
		}
	}
	if len(t.unread) == 0 {
		return tokenEnd
	}
	t.replacesNUL, t.decodesReferences = false, true
	if length := findMarkup(t.unread); length > 0 {
		t.text, t.unread = t.unread[:length], t.unread[length:]
		return tokenText
	}
	return t.readMarkup()
}

// findMarkup returns the index of the first "<" that starts a token, or len(text).
func findMarkup(text []byte) int {
	for index := 0; index+1 < len(text); index++ {
		if text[index] != '<' {
			offset := bytes.IndexByte(text[index:len(text)-1], '<')
			if offset < 0 {
				break
			}
			index += offset
		}
		if next := text[index+1]; isLetter(next) || next == '/' || next == '!' || next == '?' {
			return index
		}
	}
	return len(text)
}

func (t *tokenizer) readMarkup() tokenType {
	const commentStart, cdataStart = "<!--", "<![CDATA["
	switch markup := t.unread; {
	case isLetter(markup[1]):
		return t.readTag(markup[1:], tokenStartTag)
	case string(markup) == "</":
		t.text, t.unread = markup, nil
		return tokenText
	case markup[1] == '/' && isLetter(markup[2]):
		return t.readTag(markup[2:], tokenEndTag)
	case bytes.HasPrefix(markup, []byte(commentStart)):
		t.unread = skipComment(markup[len(commentStart):])
	case t.allowsCDATA && bytes.HasPrefix(markup, []byte(cdataStart)):
		t.text, t.unread, _ = bytes.Cut(markup[len(cdataStart):], []byte("]]>"))
		t.replacesNUL = true
		return tokenText
	default:
		_, t.unread, _ = bytes.Cut(markup, []byte(">"))
	}
	return tokenComment
}

// skipComment takes what follows "<!--", and returns what follows the comment.
func skipComment(text []byte) (rest []byte) {
	for index := 0; ; index++ {
		offset := bytes.IndexByte(text[index:], '>')
		if offset < 0 {
			return nil
		}
		index += offset
		if body := text[:index]; index == 0 || string(body) == "-" || bytes.HasSuffix(body, []byte("--")) || bytes.HasSuffix(body, []byte("--!")) {
			return text[index+1:]
		}
	}
}

// readTag reads the tag whose name starts text. tagType is tokenStartTag or tokenEndTag.
func (t *tokenizer) readTag(text []byte, tagType tokenType) tokenType {
	nameLength := findClass(text, 1, classSpace|classSlash|classTagEnd)
	var last attribute
	rest := skipSpaces(text[nameLength:])
	for len(rest) > 0 && rest[0] != '>' {
		rest = last.decodeFirst(rest)
	}
	if len(rest) == 0 {
		t.unread = nil
		return tokenEnd
	}
	end := len(text) - len(rest)
	t.attributes, t.unread = text[nameLength:end], rest[1:]
	if t.setName(text[:nameLength]); tagType == tokenEndTag {
		return tagType
	}
	if hasRawText(t.element) {
		t.rawTextElement = t.element
	}
	if text[end-1] == '/' && !t.endsWithValue(last) {
		return tokenSelfClosingTag
	}
	return tagType
}

// endsWithValue reports whether the last byte of the attributes belongs to the value of last, the
// last attribute, and that is no duplicate.
func (t *tokenizer) endsWithValue(last attribute) bool {
	if len(last.value) == 0 || &last.value[len(last.value)-1] != &t.attributes[len(t.attributes)-1] {
		return false
	}
	lastName := appendLowerCase(nil, last.name)
	var current attribute
	for rest := current.decodeFirst(skipSpaces(t.attributes)); len(rest) > 0; rest = current.decodeFirst(rest) {
		if len(current.name) == len(lastName) && bytes.Equal(appendLowerCase(nil, current.name), lastName) {
			return false
		}
	}
	return true
}

func (t *tokenizer) setName(name []byte) {
	if t.name, t.element = name, atom.Lookup(name); t.element == 0 || t.element == atom.ForeignObject {
		t.nameBuffer = appendLowerCase(t.nameBuffer[:0], name)
		t.name, t.element = replaceNUL(t.nameBuffer), atom.Lookup(t.nameBuffer)
	}
}

// decodeText returns the current text, with its line breaks as they are.
func (t *tokenizer) decodeText() []byte {
	text := t.text
	if t.replacesNUL {
		text = replaceNUL(text)
	}
	if t.decodesReferences && bytes.IndexByte(text, '&') >= 0 {
		return []byte(html.UnescapeString(string(text)))
	}
	return text
}

func replaceNUL(text []byte) []byte {
	if bytes.IndexByte(text, 0) < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte{0}, []byte("\uFFFD"))
}
