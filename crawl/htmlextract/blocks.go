package htmlextract

import (
	"slices"

	"golang.org/x/net/html/atom"
)

// maxBlockSearchDepth bounds the work for one end tag. Browsers nest at most 512 elements.
const maxBlockSearchDepth = 512

// blockStack has the open block elements, the innermost last. Each heading is atom.H1, since
// the end tag of any heading closes it.
type blockStack []atom.Atom

func getBlockKind(element atom.Atom) atom.Atom {
	switch element {
	case atom.H2, atom.H3, atom.H4, atom.H5, atom.H6:
		return atom.H1
	default:
		return element
	}
}

// pushElement takes the start tag of a block, and returns the number of blocks that enclose it.
func (s *blockStack) pushElement(element atom.Atom) (outerCount int) {
	if element == atom.Br {
		return len(*s)
	}
	// The end tags of these are optional.
	if last := len(*s) - 1; last >= 0 && ((*s)[last] == atom.P || (*s)[last] == element && (element == atom.Li || element == atom.Td || element == atom.Option)) {
		*s = (*s)[:last]
	}
	if outerCount = len(*s); element != atom.Hr {
		*s = append(*s, getBlockKind(element))
	}
	return outerCount
}

// popElement takes the end tag of a block, and ignores it if no such block is open. It reports
// whether the tag closes a table cell among the first outerCount blocks.
func (s *blockStack) popElement(element atom.Atom, outerCount int) (closesCell bool) {
	index := s.findElement(element)
	if index < 0 {
		return false
	}
	closed := (*s)[index:max(index, min(outerCount, len(*s)))]
	*s = (*s)[:index]
	return slices.ContainsFunc(closed, func(block atom.Atom) bool { return block == atom.Td || block == atom.Th || block == atom.Caption })
}

// findElement returns the index of the innermost block that the end tag of element closes, or -1.
func (s *blockStack) findElement(element atom.Atom) int {
	for index := len(*s) - 1; index >= max(0, len(*s)-maxBlockSearchDepth); index-- {
		if (*s)[index] == getBlockKind(element) {
			return index
		}
	}
	return -1
}

// isOpenInTable reports whether element is open inside the innermost table.
func (s *blockStack) isOpenInTable(element atom.Atom) bool {
	tableIndex := s.findElement(atom.Table)
	return tableIndex >= 0 && s.findElement(element) > tableIndex
}
