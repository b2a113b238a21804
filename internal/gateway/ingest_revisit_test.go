package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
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

func TestIngestParametersAcceptAmbiguousWARC(t *testing.T) {
	formatRecord := func(fields, block string) string {
		return fmt.Sprintf("WARC/1.1\r\n%s\r\nWARC-Target-URI: http://a.example/\r\nWARC-Date: 2020\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n", fields, len(block), block)
	}
	const block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<html>"
	unansweredPOST := formatRecord("WARC-Type: request\r\nWARC-Date: 2019", "POST / HTTP/1.1")
	gateway, _ := startSystem(t)
	for parameter, body := range map[string]string{
		"assume_get":     unansweredPOST + formatRecord("WARC-Type: response", block),
		"ignore_digests": formatRecord(fmt.Sprintf("WARC-Type: response\r\nWARC-Block-Digest: md5:%032d", 0), block),
	} {
		for value, expected := range map[string]string{"false": `"committed":0`, "true": `"committed":1`, "maybe": string(api.CodeInvalidRequest)} {
			_, response := gateway.sendRaw("POST", "/v1/ingest?"+parameter+"="+value, body)
			require.Contains(t, response, expected, parameter)
		}
	}
}
