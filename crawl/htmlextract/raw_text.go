package htmlextract

import (
	"bytes"

	"golang.org/x/net/html/atom"
)

func hasRawText(element atom.Atom) bool {
	switch element {
	case atom.Iframe, atom.Noembed, atom.Noframes, atom.Noscript, atom.Plaintext, atom.Script, atom.Style, atom.Textarea, atom.Title, atom.Xmp:
		return true
	default:
		return false
	}
}

// findRawTextEnd returns the index of the end tag of element in text, its content, or len(text).
func findRawTextEnd(text []byte, element atom.Atom) int {
	for index := 0; element != atom.Plaintext; {
		offset := bytes.IndexByte(text[index:], '<')
		if offset < 0 {
			break
		}
		switch index += offset + 1; {
		case isEndTagOf(text[index:], element):
			return index - 1
		case element == atom.Script && bytes.HasPrefix(text[index:], []byte("!--")):
			index = skipEscapedScript(text, index)
		}
	}
	return len(text)
}

// isEndTagOf takes the text after a "<".
func isEndTagOf(text []byte, element atom.Atom) bool {
	return bytes.HasPrefix(text, []byte("/")) && hasTagName(text[1:], element.String())
}

// skipEscapedScript skips the part of a script from "<!--" on, in which a nested script has its
// own end tag.
func skipEscapedScript(text []byte, index int) (end int) {
	for isNested := false; index < len(text); index++ {
		switch rest := text[index+1:]; {
		case text[index] == '>' && bytes.HasSuffix(text[:index], []byte("--")):
			return index
		case text[index] != '<' || len(rest) == 0:
		case isNested:
			isNested = !hasTagName(rest, "/script")
		case isLetter(rest[0]):
			isNested = hasTagName(rest, "script")
		case hasTagName(rest, "/script"):
			return index
		}
	}
	return index
}

// hasTagName reports whether text starts with the whole name, which is in lower case.
func hasTagName(text []byte, name string) bool {
	return len(text) > len(name) && equalsLowerCase(text[:len(name)], name) && byteClasses[text[len(name)]]&(classSpace|classSlash|classTagEnd) != 0
}
