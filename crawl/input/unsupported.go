package input

import (
	"bufio"
	"bytes"

	"github.com/cutwater/cutwater/crawl"
)

const tarMagicOffset = 257

// unsupportedFormats are the forms in which crawls are often stored, and which would
// otherwise be rejected as thousands of invalid lines.
var unsupportedFormats = []struct {
	offset             int
	magic, description string
}{
	{0, "BZh", "compressed with bzip2; pipe it through bzip2 -dc"},
	{0, "\xFD7zXZ\x00", "compressed with xz; pipe it through xz -dc"},
	{0, "\x04\x22\x4D\x18", "compressed with LZ4; pipe it through lz4 -dc"},
	{0, "\x1F\x9D", "compressed with compress; pipe it through gzip -dc"},
	{0, gzipMagic, "compressed twice; decompress it once"},
	{0, zstdMagic, "compressed twice; decompress it once"},
	{0, zipMagic, "a ZIP or WACZ archive inside compressed data; extract it"},
	{tarMagicOffset, "ustar\x00", "a tar archive; extract its files"},
	{tarMagicOffset, "ustar  \x00", "a tar archive; extract its files"},
	// What follows a hole may be the middle of a crawled page.
	{0, "\x00\x00\x00\x00", "damaged: it starts with zero bytes, so its format is unknown"},
	{0, "PAR1", "Parquet; convert it to JSON Lines"},
	{0, "filedesc://", "in the ARC format; convert it to WARC"},
}

// checkFormat returns a rejection if the buffered start of the decompressed stream
// shows an unsupported format. It does not wait for more bytes.
func checkFormat(stream *bufio.Reader) error {
	head, _ := stream.Peek(stream.Buffered())
	for _, format := range unsupportedFormats {
		if len(head) > format.offset && bytes.HasPrefix(head[format.offset:], []byte(format.magic)) {
			return crawl.NewRejection(crawl.ReasonUnsupportedFormat, "input is %s", format.description)
		}
	}
	return nil
}
