package htmlextract

// The classes of the bytes that delimit the parts of a tag.
const (
	classSpace = 1 << iota
	classSlash
	classEquals
	classTagEnd
)

var byteClasses = [256]uint8{
	' ': classSpace, '\t': classSpace, '\n': classSpace, '\f': classSpace, '\r': classSpace,
	'/': classSlash, '=': classEquals, '>': classTagEnd,
}

// findClass returns the index of the first byte of one of classes, from index on, or len(text).
func findClass(text []byte, index int, classes uint8) int {
	for index < len(text) && byteClasses[text[index]]&classes == 0 {
		index++
	}
	return index
}

func skipSpaces(text []byte) []byte {
	for len(text) > 0 && byteClasses[text[0]] == classSpace {
		text = text[1:]
	}
	return text
}

func isLetter(character byte) bool { return 'a' <= character|0x20 && character|0x20 <= 'z' }

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

// convertToLowerCase changes only ASCII letters, as HTML does in names.
func convertToLowerCase(character byte) byte {
	if isLetter(character) {
		return character | 0x20
	}
	return character
}

func appendLowerCase(buffer, name []byte) []byte {
	for _, character := range name {
		buffer = append(buffer, convertToLowerCase(character))
	}
	return buffer
}

func equalsLowerCase(name []byte, lowerCaseName string) bool {
	if len(name) != len(lowerCaseName) {
		return false
	}
	for index, character := range name {
		if convertToLowerCase(character) != lowerCaseName[index] {
			return false
		}
	}
	return true
}
