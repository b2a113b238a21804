package synthetic

import (
	"strconv"
	"sync"
)

const (
	vocabularySize = 20_000
	maxWordBytes   = 9
	consonants     = "bcdfghjklmnprstvwxyz"
	vowels         = "aeiou"
	// nameSpace is the number of distinct four-syllable names.
	nameSpace = 100 * 100 * 100 * 100
)

// word has a fixed size, so that copying one needs no call and no pointer.
type word struct {
	letters [maxWordBytes]byte
	length  uint8
}

// vocabulary holds invented words with Zipf frequencies.
type vocabulary struct {
	// words has the frequent and short words first.
	words [vocabularySize]word
	// draws holds indexes into words, each as often as its frequency says.
	draws [1 << 16]uint16
}

var getVocabulary = sync.OnceValue(func() *vocabulary {
	// Repeated letters approximate the letter frequencies of English.
	const onsets, nuclei, codas = "bccddffghhjkllmmnnpprrrssstttvwyz", "aaaeeeeiiiooou", "cdlmnnrrsstt"
	r, v := newRandom(0, purposeVocabulary), &vocabulary{}
	for rank := range v.words {
		syllableCount := 1 + r.drawBelow(2)
		if rank >= 50 {
			syllableCount++
		}
		letters := v.words[rank].letters[:0]
		for range syllableCount {
			letters = append(letters, r.drawLetter(onsets), r.drawLetter(nuclei))
			if r.drawChance(400) {
				letters = append(letters, r.drawLetter(codas))
			}
		}
		v.words[rank].length = uint8(len(letters))
	}
	for index := range v.draws {
		v.draws[index] = uint16(r.drawZipf(vocabularySize))
	}
	return v
})

func (r *random) drawLetter(alphabet string) byte {
	return alphabet[r.drawBelow(int64(len(alphabet)))]
}

// pathStyle is the URL scheme of a site's content management system.
type pathStyle int64

const (
	styleSlug pathStyle = iota
	styleDated
	styleFile
	styleQuery
	styleToken
	styleCount
)

// site holds the properties of one domain.
type site struct {
	// name is the registrable domain.
	name            string
	scheme          string
	hostPrefix      string
	hasSubdomains   bool
	hasAccents      bool
	style           pathStyle
	sectionCount    int64
	firstIdentifier int64
	templateSize    int64
	// templatePhase staggers the template revisions of different sites.
	templatePhase int64
}

var suffixes = [...]string{
	"com", "com", "com", "com", "com", "com", "com", "com", "com", "org", "org", "net",
	"de", "fr", "ru", "io", "co.uk", "com.br", "co.jp", "github.io",
}

// describeSite returns the site of domain. Different domains get different
// names, because the first eight letters and the final digits encode domain.
func (m *model) describeSite(domain int64) site {
	offset := newRandom(m.seed, purposeDomainName)
	code := permuteIndex(domain%nameSpace, nameSpace, offset.drawBits())
	name := make([]byte, 0, 48)
	for range 4 {
		name = append(name, consonants[code%20], vowels[code/20%5])
		code /= 100
	}
	r := newRandom(m.seed, purposeSite, domain)
	if r.drawChance(600) {
		if r.drawChance(250) {
			name = append(name, '-')
		}
		name = m.appendWords(name, &r, 1, 0)
	}
	if domain >= nameSpace {
		name = strconv.AppendInt(name, domain/nameSpace, 10)
	}
	name = append(append(name, '.'), suffixes[r.drawBelow(int64(len(suffixes)))]...)
	result := site{
		name:            string(name),
		scheme:          "https://",
		hasSubdomains:   r.drawChance(200),
		hasAccents:      r.drawChance(150),
		style:           pathStyle(r.drawBelow(int64(styleCount))),
		sectionCount:    3 + r.drawBelow(20),
		firstIdentifier: r.drawBelow(100 << r.drawBelow(16)),
		templateSize:    6 + r.drawBelow(11) + r.drawBelow(11),
		templatePhase:   r.drawBelow(1 << 20),
	}
	if r.drawChance(100) {
		result.scheme = "http://"
	}
	if r.drawChance(600) {
		result.hostPrefix = "www."
	}
	return result
}

// appendWords appends wordCount words with separator between them.
func (m *model) appendWords(buffer []byte, r *random, wordCount int64, separator byte) []byte {
	for index := range wordCount {
		if index > 0 {
			buffer = append(buffer, separator)
		}
		next := &m.vocabulary.words[m.vocabulary.draws[uint16(r.drawBits())]]
		buffer = append(buffer, next.letters[:]...)[:len(buffer)+int(next.length)]
	}
	return buffer
}

// appendURL appends the normalized URL of target, which belongs to owner. Index 0
// is the home page. The last number in any other URL encodes target.index, so
// different addresses have different URLs.
func (m *model) appendURL(buffer []byte, owner *site, target address) []byte {
	buffer = append(buffer, owner.scheme...)
	if target.index == 0 {
		return append(append(append(buffer, owner.hostPrefix...), owner.name...), '/')
	}
	r := newRandom(m.seed, purposePath, target.domain, target.index)
	section := newRandom(m.seed, purposePath, target.domain, -1-r.drawZipf(owner.sectionCount))
	if owner.hasSubdomains && section.drawChance(500) {
		buffer = append(m.appendWords(buffer, &section, 1, 0), '.')
	} else {
		buffer = append(buffer, owner.hostPrefix...)
	}
	buffer = append(append(buffer, owner.name...), '/')
	buffer = append(m.appendWords(buffer, &section, 1+section.drawBelow(3), '/'), '/')

	title := newRandom(m.seed, purposeTitle, target.domain, target.index)
	wordCount := 2 + r.drawBelow(4)
	if r.drawChance(220) {
		wordCount += r.drawBelow(14)
	}
	ending := ""
	switch owner.style {
	case styleDated:
		buffer = append(strconv.AppendInt(buffer, 2000+r.drawBelow(15), 10), '/')
		buffer = append(strconv.AppendInt(buffer, 1+r.drawBelow(12), 10), '/')
		buffer, ending = append(m.appendWords(buffer, &title, wordCount, '-'), '-'), "/"
	case styleFile:
		buffer, ending = append(m.appendWords(buffer, &title, wordCount, '_'), '_'), ".html"
	case styleQuery:
		buffer = append(m.appendWords(append(buffer, "index.php?title="...), &title, (wordCount+1)/2, '+'), "&id="...)
	case styleToken:
		buffer = append(strconv.AppendUint(buffer, r.drawBits()>>24, 36), '/')
		buffer = append(m.appendWords(buffer, &title, (wordCount+1)/2, '-'), '/')
	default:
		buffer = append(m.appendWords(buffer, &title, wordCount, '-'), '-')
	}
	return append(strconv.AppendInt(buffer, owner.firstIdentifier+target.index, 10), ending...)
}

// appendAnchor appends the anchor of a link to target on a page of source. Most
// anchors start with the words of the target's URL; r selects the others.
func (m *model) appendAnchor(buffer []byte, r *random, source *site, target address) []byte {
	if r.drawChance(50) {
		return buffer // An image link.
	}
	words := newRandom(m.seed, purposeTitle, target.domain, target.index)
	if r.drawChance(300) {
		words = random(r.drawBits())
	}
	wordCount := 1 + r.drawBelow(4)
	if r.drawChance(100) {
		wordCount += r.drawBelow(12)
	}
	start := len(buffer)
	buffer = m.appendWords(buffer, &words, wordCount, ' ')
	buffer[start] -= 'a' - 'A'
	if source.hasAccents && r.drawChance(500) {
		buffer = append(buffer, "é"...)
	}
	return buffer
}
