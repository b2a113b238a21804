package urlnorm

import "strings"

// Byte classes. A byte of a class stands for itself in that URL component.
const (
	classHost = 1 << iota
	classSegment
	classQuery
	classUnreserved
	// classPlain is for the bytes that stand for themselves in both path and query.
	classPlain
	// classPlainExceptDot is classPlain without ".".
	classPlainExceptDot
)

const (
	maxLabelBytes = 63
	maxHostBytes  = 253
	upperHex      = "0123456789ABCDEF"
)

var byteClasses = buildByteClasses()

func buildByteClasses() (classes [256]uint8) {
	addClass := func(class uint8, members string) {
		for index := range len(members) {
			classes[members[index]] |= class
		}
	}
	addClass(classHost|classSegment|classQuery|classUnreserved|classPlain, "abcdefghijklmnopqrstuvwxyz0123456789-_")
	addClass(classSegment|classQuery|classUnreserved|classPlain, "ABCDEFGHIJKLMNOPQRSTUVWXYZ.~")
	addClass(classSegment|classQuery|classPlain, "!$&()*+,:;=@[]|")
	addClass(classSegment, "'")
	addClass(classQuery|classPlain, "/?")
	addClass(classQuery, "\\^`{}")
	for value, class := range classes {
		if class&classPlain != 0 && value != '.' {
			classes[value] |= classPlainExceptDot
		}
	}
	return classes
}

// isNormal reports whether normalization provably leaves url unchanged. False
// proves nothing: IP addresses are left to the full parser.
func isNormal(url string) bool { return getNormalOrigin(url, "") != "" }

// getNormalOrigin returns the scheme, host and port of url if isNormal(url), and
// otherwise "". It does not check them again if they equal knownOrigin, an earlier
// result.
func getNormalOrigin(url, knownOrigin string) string {
	if len(url) > MaxURLBytes {
		return ""
	}
	rest, ok := strings.CutPrefix(url, knownOrigin)
	if !ok || knownOrigin == "" || !strings.HasPrefix(rest, "/") {
		rest, ok = skipNormalOrigin(url)
	}
	if !ok || !isNormalPathAndQuery(rest) {
		return ""
	}
	return url[:len(url)-len(rest)]
}

func skipNormalOrigin(url string) (rest string, ok bool) {
	var defaultPort string
	switch {
	case strings.HasPrefix(url, "https://"):
		rest, defaultPort = url[len("https://"):], "443"
	case strings.HasPrefix(url, "http://"):
		rest, defaultPort = url[len("http://"):], "80"
	default:
		return "", false
	}
	rest, ok = skipNormalHost(rest)
	if ok && strings.HasPrefix(rest, ":") {
		return skipNormalPort(rest[1:], defaultPort)
	}
	return rest, ok
}

// isPlainPath reports whether every byte of path, which starts with "/", is of classPlain, and
// no segment starts with a dot.
func isPlainPath(path string) bool {
	classes, table := uint8(classPlain|classPlainExceptDot), &byteClasses
	if len(path) < 16 {
		for index := range len(path) {
			classes &= table[path[index]]
		}
	} else {
		// The last 16 bytes overlap those before, in place of a loop over the remainder.
		for start, last := 0, len(path)-16; start < len(path); start += 16 {
			block := path[min(start, last):][:16]
			classes &= table[block[0]] & table[block[1]] & table[block[2]] & table[block[3]] &
				table[block[4]] & table[block[5]] & table[block[6]] & table[block[7]]
			if classes == 0 {
				return false
			}
			classes &= table[block[8]] & table[block[9]] & table[block[10]] & table[block[11]] &
				table[block[12]] & table[block[13]] & table[block[14]] & table[block[15]]
		}
	}
	return classes&classPlainExceptDot != 0 || (classes != 0 && !hasLeadingDot(path))
}

// hasLeadingDot reports whether a segment of path, which starts with "/", starts
// with a dot. It searches for dots, which are rarer than slashes.
func hasLeadingDot(path string) bool {
	for start := 1; ; start++ {
		offset := strings.IndexByte(path[start:], '.')
		if offset < 0 {
			return false
		}
		if start += offset; path[start-1] == '/' {
			return true
		}
	}
}

// skipClass returns the index of the first byte of text, at or after index,
// that is not of class.
func skipClass(text string, index int, class uint8) int {
	for index < len(text) && byteClasses[text[index]]&class != 0 {
		index++
	}
	return index
}

func skipNormalHost(text string) (rest string, ok bool) {
	for start := 0; ; {
		end := skipClass(text, start, classHost)
		label := text[start:end]
		if label == "" || len(label) > maxLabelBytes {
			return "", false
		}
		if end == len(text) || text[end] != '.' {
			// A last label that starts with a letter cannot be an IPv4 number.
			return text[end:], end <= maxHostBytes && label[0] >= 'a'
		}
		start = end + 1
	}
}

func skipNormalPort(text, defaultPort string) (rest string, ok bool) {
	end := 0
	for end < len(text) && '0' <= text[end] && text[end] <= '9' {
		end++
	}
	port := text[:end]
	inRange := end < 5 || end == 5 && port <= "65535"
	return text[end:], port != "" && port[0] != '0' && port != defaultPort && inRange
}

func isNormalPathAndQuery(text string) bool {
	if !strings.HasPrefix(text, "/") {
		return false
	}
	if isPlainPath(text) {
		return true
	}
	index := 0
	for index < len(text) && text[index] == '/' {
		start := index + 1
		index = skipNormalComponent(text, start, classSegment)
		if segment := text[start:index]; segment == "." || segment == ".." {
			return false
		}
	}
	if index < len(text) && text[index] == '?' {
		index = skipNormalComponent(text, index, classQuery)
	}
	return index == len(text)
}

// skipNormalComponent skips bytes of class and escapes that are in normal form.
func skipNormalComponent(text string, index int, class uint8) int {
	for {
		index = skipClass(text, index, class)
		value, ok := decodeEscape(text[index:])
		if !ok || byteClasses[value]&classUnreserved != 0 ||
			text[index+1] != upperHex[value>>4] || text[index+2] != upperHex[value&15] {
			return index
		}
		index += 3
	}
}
