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

// isPlain reports whether every byte of text is of classPlain. It has no branch
// that depends on the bytes.
func isPlain(text string) bool {
	classes := uint8(classPlain)
	if len(text) < 8 {
		return skipClass(text, 0, classPlain) == len(text)
	}
	// The last eight bytes overlap those before, in place of a loop over the remainder.
	for start, last := 0, len(text)-8; start < len(text); start += 8 {
		word := text[min(start, last):][:8]
		classes &= byteClasses[word[0]] & byteClasses[word[1]] & byteClasses[word[2]] & byteClasses[word[3]] &
			byteClasses[word[4]] & byteClasses[word[5]] & byteClasses[word[6]] & byteClasses[word[7]]
	}
	return classes != 0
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
	if isPlain(text) && !hasLeadingDot(text) {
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
