package revisit

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// compressMembers returns a gzip member for each record.
func compressMembers(t *testing.T, records ...string) string {
	t.Helper()
	var compressed bytes.Buffer
	for _, record := range records {
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write([]byte(record))
		require.NoError(t, errors.Join(err, writer.Close()))
	}
	return compressed.String()
}

// Some of these lengths end at a later record of the spool, and some at a later resolved record.
func TestShortBodyOfOriginalCostsNoOtherRevisit(t *testing.T) {
	const shortID = "<urn:short>\r\n"
	revisit := formatRevisit(digestField, htmlHeader)
	for missingBytes := 150; missingBytes < 550; missingBytes++ {
		shortBlock := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\nx", 1+missingBytes)
		outcomes, err := readFileOutcomes(t, compressMembers(t, formatOriginal("WARC-Record-ID: "+shortID+"WARC-Payload-Digest: sha1:X\r\n", shortBlock),
			formatOriginal("", htmlHeader+pageBody), formatRevisit("WARC-Refers-To: "+shortID, htmlHeader), revisit, revisit))
		require.NoError(t, err, "missingBytes %d", missingBytes)
		require.Equal(t, []string{"incomplete_fetch", resolvedPage, resolvedPage}, []string{outcomes[3], outcomes[4], outcomes[5]}, "missingBytes %d", missingBytes)
	}
}

func TestWrongBlockDigestCostsNoLaterOriginalOfStream(t *testing.T) {
	wrongDigests := fmt.Sprintf("WARC-Block-Digest: sha256:%x\r\n", sha256.Sum256(nil)) + otherDigestField
	outcomes, err := readFileOutcomes(t, compressMembers(t, formatRevisit(digestField, htmlHeader),
		formatOriginal(wrongDigests, htmlHeader+"other"), formatOriginal("", htmlHeader+pageBody)))
	require.NoError(t, err)
	require.Equal(t, resolvedPage, outcomes[1])
}

func TestRevisitWhoseHTTPHeaderResemblesRecordHeaderIsResolved(t *testing.T) {
	header := strings.Replace(htmlHeader, "\r\n", "\r\nServer: WARC/1.1\r\n"+sameURLField+"Content-Length: 99\r\n", 1)
	outcomes, err := readFileOutcomes(t, compressMembers(t, formatRevisit(digestField, header), formatOriginal("", htmlHeader+pageBody)))
	require.NoError(t, err)
	require.Equal(t, resolvedPage, outcomes[1])
}
