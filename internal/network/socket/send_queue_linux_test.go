package socket

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnacknowledgedBytesAreCountedUntilPeerReads(t *testing.T) {
	client, server := openConnectionPair(t)
	transport := WrapConnection(client)
	require.Zero(t, CountUnacknowledgedBytes(transport))

	// The peer does not read, so the writes end with a full send buffer.
	writtenBytes := 0
	for byteCount := 0; writtenBytes == 0 || byteCount > 0; writtenBytes += byteCount {
		require.NoError(t, transport.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		byteCount, _ = transport.Write(make([]byte, 16<<20))
	}
	require.Positive(t, CountUnacknowledgedBytes(transport))
	require.LessOrEqual(t, CountUnacknowledgedBytes(transport), writtenBytes)

	_, err := io.CopyN(io.Discard, server, int64(writtenBytes))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return CountUnacknowledgedBytes(transport) == 0 }, time.Minute, time.Millisecond)
}
