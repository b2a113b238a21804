package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

func TestIngestResolvesRevisitsWithinItsBody(t *testing.T) {
	formatRecord := func(recordType, body string) string {
		block := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + body
		return fmt.Sprintf("WARC/1.1\r\nWARC-Type: %s\r\nWARC-Target-URI: http://%[1]s.example/\r\nWARC-Date: 2020\r\n"+
			"WARC-Payload-Digest: sha1:PAGE\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", recordType, len(block), block)
	}
	gateway, _ := startSystem(t)
	response := gateway.ingestLines(formatRecord("revisit", ""), formatRecord("response", "<a href="+targetURL+">"))
	require.Zero(t, response.Skipped)
	require.EqualValues(t, 2, gateway.getCount(targetURL, api.ReadOptions{IndexedThrough: response.CommitTimestamp}).Count)
}
