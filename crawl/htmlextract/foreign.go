package htmlextract

import (
	"slices"

	"golang.org/x/net/html/atom"
)

// maxForeignDepth bounds the memory of a foreignStack and the time of a pop.
const maxForeignDepth = 64

// foreignStack tracks the open SVG and MathML elements. Inside them, title,
// style and script are ordinary elements whose content is markup, and a
// self-closing tag is an empty element.
type foreignStack []foreignElement

type foreignElement struct {
	name string
	// isMathML is the namespace, which is that of the svg or math element where foreign content began.
	isMathML bool
	// containsHTML marks an integration point, whose children are HTML again.
	containsHTML bool
	// isHidden is set if this element or an ancestor is not rendered.
	isHidden bool
}

func (e *foreignElement) isAnnotation() bool { return e.isMathML && e.name == "annotation-xml" }

// isInForeignContent is false directly inside an integration point.
func (s *foreignStack) isInForeignContent() bool { return len(*s) > 0 && !(*s)[len(*s)-1].containsHTML }

func (s *foreignStack) isInMathML() bool { return len(*s) > 0 && (*s)[len(*s)-1].isMathML }

func (s *foreignStack) isHidden() bool { return len(*s) > 0 && (*s)[len(*s)-1].isHidden }

// isForeignChild reports whether the start tag opens an element in the namespace of the current node, which is foreign.
func (s *foreignStack) isForeignChild(tag *tokenizer) bool {
	if len(*s) == 0 {
		return false
	}
	switch parent := &(*s)[len(*s)-1]; {
	case !parent.containsHTML:
		return !parent.isAnnotation() || tag.element != atom.Svg
	case parent.isMathML && !parent.isAnnotation():
		return tag.element == atom.Mglyph || tag.element == atom.Malignmark
	default:
		return false
	}
}

// pushElement opens a foreign element. isRoot marks an svg or math element that selects its own namespace.
func (s *foreignStack) pushElement(tag *tokenizer, isRoot bool) {
	if len(*s) >= maxForeignDepth {
		return
	}
	entry := foreignElement{name: string(tag.name), isMathML: tag.element == atom.Math, isHidden: s.isHidden()}
	if !isRoot {
		entry.isMathML = (*s)[len(*s)-1].isMathML
	}
	entry.isHidden = entry.isHidden || isHiddenForeignElement(entry.name)
	switch entry.name {
	case "title", "desc", "foreignobject":
		entry.containsHTML = !entry.isMathML
	case "mi", "mo", "mn", "ms", "mtext":
		entry.containsHTML = entry.isMathML
	case "annotation-xml":
		values, _ := tag.readAttributes("encoding")
		entry.containsHTML = entry.isMathML && (equalsLowerCase(values[0], "text/html") || equalsLowerCase(values[0], "application/xhtml+xml"))
	}
	*s = append(*s, entry)
}

func isHiddenForeignElement(name string) bool {
	return name == "title" || name == "desc" || name == "script" || name == "style" || name == "metadata"
}

// popElement closes the innermost element with name, and reports whether there is one.
func (s *foreignStack) popElement(name []byte) bool {
	for index := len(*s) - 1; index >= 0; index-- {
		if (*s)[index].name == string(name) {
			*s = (*s)[:index]
			return true
		}
	}
	return false
}

func (s *foreignStack) leaveForeignContent() {
	for s.isInForeignContent() {
		*s = (*s)[:len(*s)-1]
	}
}

// endsForeignContent lists the start tags at which the HTML Standard closes the
// open foreign elements.
func endsForeignContent(tag *tokenizer) bool {
	switch tag.element {
	case atom.Font:
		return slices.ContainsFunc([]string{"color", "face", "size"}, func(name string) bool {
			_, isPresent := tag.readAttributes(name)
			return isPresent
		})
	case atom.B, atom.Big, atom.Blockquote, atom.Body, atom.Br, atom.Center, atom.Code, atom.Dd, atom.Div,
		atom.Dl, atom.Dt, atom.Em, atom.Embed, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Head,
		atom.Hr, atom.I, atom.Img, atom.Li, atom.Listing, atom.Menu, atom.Meta, atom.Nobr, atom.Ol, atom.P,
		atom.Pre, atom.Ruby, atom.S, atom.Small, atom.Span, atom.Strong, atom.Strike, atom.Sub, atom.Sup,
		atom.Table, atom.Tt, atom.U, atom.Ul, atom.Var:
		return true
	default:
		return false
	}
}
