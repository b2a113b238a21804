package input

import (
	"bufio"
	"context"
	"io"
)

// peekFirstByte returns the first byte of reader, or zero if that fails, and a reader to
// use in its place. It waits for that byte.
func peekFirstByte(reader io.Reader) (byte, io.Reader) {
	var head [1]byte
	if file, _ := findUnreadSection(reader); file != nil {
		// A later read reports the error.
		_, _ = file.ReadAt(head[:], 0)
		return head[0], file
	}
	stream := bufio.NewReader(&streamReader{reader: reader, beforeRead: func() error { return nil }, onProgress: func(int64) {}})
	peeked, _ := stream.Peek(1)
	copy(head[:], peeked)
	return head[0], stream
}

// forwardLines reads plain JSON Lines under Options.KeepLines on the calling goroutine.
// There is nothing to parse, and copying the lines to other goroutines would nearly
// double the CPU time of the ingest command.
func forwardLines(ctx context.Context, reader io.Reader, options Options, handle func(Record) error) error {
	pipeline := newPipeline(options)
	pipeline.skipCount, pipeline.handleInline = options.SkipCount, handle
	return splitStream(ctx, reader, pipeline, options.OnConsumed)
}
