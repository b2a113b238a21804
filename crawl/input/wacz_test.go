package input

import (
	"archive/zip"
	"bytes"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeZIP(tb testing.TB, method uint16, contentByName map[string][]byte) []byte {
	tb.Helper()
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for _, name := range slices.Sorted(maps.Keys(contentByName)) {
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: method})
		require.NoError(tb, err)
		_, err = entry.Write(contentByName[name])
		require.NoError(tb, err)
	}
	require.NoError(tb, archive.Close())
	return buffer.Bytes()
}

// writeWACZ returns a WACZ file with the first three records of formatWARCRecord.
func writeWACZ(tb testing.TB, method uint16) []byte {
	tb.Helper()
	return writeZIP(tb, method, map[string][]byte{
		"archive/":          nil,
		"archive/a.warc.gz": slices.Concat(storeGzip(tb, []byte(formatWARCRecord(0))), storeGzip(tb, []byte(formatWARCRecord(1)))),
		"archive/b.warc":    []byte(formatWARCRecord(2)),
		"datapackage.json":  []byte(`{"profile":"data-package"}`),
		"pages/pages.jsonl": []byte(`{"format":"json-pages-1.0"}`),
	})
}

func TestWACZGivesTheChangesOfItsWARCFiles(t *testing.T) {
	warcFile := formatRecords(formatWARCRecord, 3)
	for name, file := range map[string][]byte{
		"stored":     writeWACZ(t, zip.Store),
		"deflated":   writeWACZ(t, zip.Deflate),
		"collection": writeZIP(t, zip.Store, map[string][]byte{"crawl.wacz": writeWACZ(t, zip.Store), "datapackage.json": nil}),
		"one file":   writeZIP(t, zip.Deflate, map[string][]byte{"crawl.warc": warcFile, "__MACOSX/._crawl.warc": {0}}),
	} {
		records := readFromFileAndPipe(t, file)
		require.Len(t, records, 3, name)
		require.Equal(t, listChanges(readAll(t, warcFile)), listChanges(records), name)
	}
}

func TestZIPFileThatIsNotWACZIsOneRejection(t *testing.T) {
	record := []byte(formatWARCRecord(0))
	records := readFromFileAndPipe(t, writeZIP(t, zip.Store, map[string][]byte{"a.jsonl": []byte(formatLine(1)), "archive/b.warc": record}))
	require.Equal(t, []string{"line 1: unsupported_format"}, listOutcomes(records))
}

// stateLocalSizes rewrites file with the size of each entry before its data, as a writer
// that can seek does.
func stateLocalSizes(t *testing.T, file []byte) []byte {
	t.Helper()
	const dataDescriptorFlag = 1 << 3
	original, err := zip.NewReader(bytes.NewReader(file), int64(len(file)))
	require.NoError(t, err)
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	for _, entry := range original.File {
		entry.Flags &^= dataDescriptorFlag
		require.NoError(t, archive.Copy(entry))
	}
	require.NoError(t, archive.Close())
	return buffer.Bytes()
}

// The file has no requests, and an entry that is not read at all may have them.
func TestDamageInWACZIsConfinedToItsMemberOrEntry(t *testing.T) {
	assumesGET := Overrides{AssumesGET: true}
	for _, testCase := range []struct{ pageURL, entryName, defaultOutcome, expectedIfStreamed string }{
		{"example.com/0", "archive/a.warc.gz", "live", "invalid_compression live invalid_compression"},
		{"example.com/2", "archive/b.warc", "request_missing", "live live invalid_compression"},
	} {
		file := stateLocalSizes(t, writeWACZ(t, zip.Store))
		file[bytes.Index(file, []byte(testCase.pageURL))] ^= 1
		expectedCounts := map[string]int{testCase.defaultOutcome: 2, "invalid_compression": 1}
		require.Equal(t, expectedCounts, countOutcomes(readFromFileAndPipe(t, file)))
		records := readWithOverrides(t, file, assumesGET)
		require.Equal(t, map[string]int{"live": 2, "invalid_compression": 1}, countOutcomes(records))
		rejectedIndex := slices.IndexFunc(records, func(record Record) bool { return record.Err != nil })
		require.ErrorContains(t, records[rejectedIndex].Err, testCase.entryName)

		// With its sizes after the data, a damaged entry also costs the later ones.
		file = writeWACZ(t, zip.Store)
		file[bytes.Index(file, []byte(testCase.pageURL))] ^= 1
		require.Equal(t, testCase.expectedIfStreamed, formatOutcomes(readWithOverrides(t, file, assumesGET)))
	}
}

func TestStreamedWACZIsReadAfterBzip2Entry(t *testing.T) {
	const content, compressed = "{}", "\x42\x5A\x68\x39\x31\x41\x59\x26\x53\x59\xA7\x26\xDD\x4E\x00\x00\x00\x00\x80\x00\x0A\x20\x00\x21\x00\x82\xB1\x77\x24\x53\x85\x09\x0A\x72\x6D\xD4\xE0"
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	entry, err := archive.CreateRaw(&zip.FileHeader{
		Name: "datapackage.json", Method: zipMethodBzip2, Flags: 1 << 3,
		CRC32: crc32.ChecksumIEEE([]byte(content)), CompressedSize64: uint64(len(compressed)), UncompressedSize64: uint64(len(content)),
	})
	require.NoError(t, err)
	_, err = entry.Write([]byte(compressed))
	require.NoError(t, err)
	entry, err = archive.Create("archive/a.warc")
	require.NoError(t, err)
	_, err = entry.Write([]byte(formatWARCRecord(0)))
	require.NoError(t, err)
	require.NoError(t, archive.Close())
	require.Equal(t, []string{"/0"}, listPaths(readFromFileAndPipe(t, buffer.Bytes())))
}

func TestFlippedBitInWACZAltersNoChange(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, method := range []uint16{zip.Store, zip.Deflate} {
		file := writeWACZ(t, method)
		intact := listChanges(readAll(t, file))
		for trial := range 1000 {
			damaged := bytes.Clone(file)
			damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
			records := readAll(t, damaged)
			changes := listChanges(records)
			require.Subset(t, intact, changes, "trial %d", trial)
			require.True(t, len(changes) == len(intact) || len(changes) < len(records), "trial %d lost a change without a rejection", trial)
		}
	}
}

func TestZIPDirectoryIsLimitedButItsEntriesAreNot(t *testing.T) {
	const nameBytes = 60_000
	record := []byte(formatWARCRecord(0))
	contentByName := map[string][]byte{"archive/a.warc": record, "datapackage.json": nil}
	for index := range maxZIPDirectoryBytes/nameBytes + 1 {
		contentByName[fmt.Sprintf("%0*d", nameBytes, index)] = nil
	}
	archive := writeZIP(t, zip.Store, contentByName)
	for _, file := range [][]byte{archive, writeZIP(t, zip.Deflate, map[string][]byte{"crawl.wacz": archive})} {
		records := readAll(t, file)
		require.Len(t, records, 1)
		require.ErrorContains(t, records[0].Err, "directory exceeds the limit")
	}
	padded := writeZIP(t, zip.Store, map[string][]byte{"archive/a.warc": record, "datapackage.json": make([]byte, maxZIPDirectoryBytes)})
	records := readAll(t, writeZIP(t, zip.Deflate, map[string][]byte{"crawl.wacz": padded}))
	require.Equal(t, listChanges(readAll(t, record)), listChanges(records))
}

func TestNestedArchiveIsInflatedOnlyUpToTheLimit(t *testing.T) {
	archive := writeZIP(t, zip.Store, map[string][]byte{
		"archive/a.warc": []byte(formatWARCRecord(0)), "datapackage.json": make([]byte, 2*maxBufferedBytes),
	})
	collection := writeZIP(t, zip.Deflate, map[string][]byte{"crawl.wacz": archive})
	original, limitBytes := getMaxInflatedBytes, int64(len(archive))
	t.Cleanup(func() { getMaxInflatedBytes = original })
	getMaxInflatedBytes = func() (int64, error) { return limitBytes, nil }
	require.Len(t, listChanges(readAll(t, collection)), 1)

	limitBytes--
	_, err := readStream(bytes.NewReader(collection))
	require.ErrorIs(t, err, ErrTemporaryFile)
	require.ErrorContains(t, err, "half of the free space")

	// The size of a pipe's archive is that of the input.
	records, err := readStream(newPipeReader(archive))
	require.NoError(t, err)
	require.Len(t, listChanges(records), 1)
}
