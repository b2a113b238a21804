package charset

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

// expectedHashes has a line for each charset: its name, and the hashes of the results of encoding_rs
// 0.8.44 for listByteSequences and for listTexts.
const expectedHashes = `
ibm866         8c5692e89bcca523 e25bf168ac0e9dd5
iso-8859-2     b9c02ccbebc6cb91 1a6a4b234f0c1097
iso-8859-3     13268ff701de4e9e 03250b5a7142e1ee
iso-8859-4     c95cf584034b992b 804abbd65587e5ca
iso-8859-5     dd0a98d79c75aedf d18de8953946265a
iso-8859-6     7499f77ef6ce2d25 5b7c269fcf9720f4
iso-8859-7     711fcdd2b563d173 e97ee5de7e28c62e
iso-8859-8     dbd4562c2548dcaa 2852aa2dea7bdad8
iso-8859-8-i   dbd4562c2548dcaa 2852aa2dea7bdad8
iso-8859-10    cfcb3c76fb14ecde 275766a60435e53c
iso-8859-13    ae845aae359f839d b5042e6f274c3692
iso-8859-14    19a1d163f7d5b988 f30cfbef6835a2e4
iso-8859-15    4f19e1709f771c4f 56ae6a07c3327235
iso-8859-16    f9a58d64c8896b56 ca9d941ee341cdd3
koi8-r         764d8ad35e342587 1c5929b1181cec50
koi8-u         acb02c7ce710fd84 1980ce71a737cba7
macintosh      aa0fd4ea96560349 8a1f87aafd84dd9e
windows-874    2a03c95cc0e10313 800b94c7182d3243
windows-1250   ead41c12fb83de2b 5cd89e78eea77d84
windows-1251   3b2ee13e98232fd7 a316f7f1958d1f10
windows-1252   73ee93b6f9ba6ce6 f3d30db1f030bb05
windows-1253   40faf91201f0a01c ba42d142779b8506
windows-1254   cdeb1b20327460c1 3749939a6a4d333d
windows-1255   b96470efa0aa91ed 8a008fb1347b62cb
windows-1256   0ea4b70ab83de8fb ec56362244ed4b83
windows-1257   69e005aeb5d82460 d027016ce1f5663a
windows-1258   0ec3d8cc98839837 bef8ce7aa972d999
x-mac-cyrillic 5e99d2742bdad024 533a42fa3a19f3f9
x-user-defined ccb56183bf67a896 f3b4cbabcf03ff6a
gbk            0a7e2ad734556dfe 4aa2bdf4cd1ddd01
gb18030        0a7e2ad734556dfe fa31d38753fe4bd7
big5           357978f617064953 17895ccec352c7eb
euc-jp         ec5f7e4f60f7b754 17dfe947c9f13b4f
iso-2022-jp    b41261bedea6018a b1bc45b15ab0417a
shift_jis      639bf75713afa852 ac395236308c6a64
euc-kr         f2308fa9da7eb051 70088939581027dd
utf-16le       2732475ad03e0b56 2af5346c2edac019
utf-16be       6be6847869afeff0 2af5346c2edac019
replacement    60aaf7f0ed431eeb 2af5346c2edac019
`

// listByteSequences returns every code of the charset with name, valid or not, and seeded random sequences.
func listByteSequences(name string) (sequences []string) {
	prefix := map[string]string{"euc-jp": "\x8F", "iso-2022-jp": stateJIS}[name]
	for code := range 1 << 16 {
		pair := string([]byte{byte(code >> 8), byte(code)})
		if sequences = append(sequences, pair); prefix != "" {
			sequences = append(sequences, prefix+pair)
		}
	}
	for pointer := 0; strings.HasPrefix(name, "gb") && pointer < 126*10*126*10; pointer += 1 + pointer/40_000*7 {
		sequences = append(sequences, string(appendCode(nil, getFourByteCode(pointer))))
	}
	parts := []string{stateASCII, stateRoman, stateKatakana, stateJIS, stateOldJIS}
	for _, value := range []byte("\x1B$(B09\x0E\n\\~!a\x80\x81\x84\x88\x8E\x8F\xA0\xA1\xB0\xD8\xDC\xE3\xFE\xFF\x00") {
		parts = append(parts, string([]byte{value}))
	}
	return append(sequences, joinRandomParts(parts)...)
}

// listTexts returns every character of the first three planes, and seeded random texts.
func listTexts() (texts []string) {
	for character := range rune(0x30000) {
		if utf8.ValidRune(character) {
			texts = append(texts, string(character))
		}
	}
	return append(texts, joinRandomParts(strings.Split("a\\~¥‾ｱﾞ中あé€😀\x1B−\U0010FFFF", ""))...)
}

func joinRandomParts(parts []string) []string {
	random, sequences := rand.New(rand.NewPCG(1, 2)), make([]string, 20_000)
	for index := range sequences {
		for range random.IntN(8) {
			sequences[index] += parts[random.IntN(len(parts))]
		}
	}
	return sequences
}

func hashResults(inputs []string, convert func(string) []byte) string {
	digest := sha256.New()
	for _, input := range inputs {
		result := convert(input)
		digest.Write(append(result, byte(len(result))))
	}
	return fmt.Sprintf("%.8x", digest.Sum(nil))
}

func TestEachCharsetEqualsIndependentImplementation(t *testing.T) {
	texts := listTexts()
	for line := range strings.Lines(strings.TrimSpace(expectedHashes)) {
		fields := strings.Fields(line)
		charset, isKnown := Find(fields[0])
		require.True(t, isKnown, line)
		decode := func(input string) []byte { return charset.Decode([]byte(input)) }
		require.Equal(t, fields[1], hashResults(listByteSequences(fields[0]), decode), "decoding of %s", fields[0])
		encode := func(text string) []byte { return []byte(text) }
		if charset.GetOutputCharset() != nil {
			encode = func(text string) []byte { return charset.Encode(text, "&#", ";") }
		}
		require.Equal(t, fields[2], hashResults(texts, encode), "encoding of %s", fields[0])
	}
}

func TestFindResolvesLabels(t *testing.T) {
	for label, expectedName := range map[string]string{" Latin1 ": "windows-1252", "GB2312": "gbk", "ms932": "shift_jis"} {
		charset, _ := Find(label)
		require.Equal(t, expectedName, charset.GetName())
	}
	for label, expectedIsKnown := range map[string]bool{"UTF8": true, "utf-7": false} {
		charset, isKnown := Find(label)
		require.Nil(t, charset)
		require.Equal(t, expectedIsKnown, isKnown)
	}
}
