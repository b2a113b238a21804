package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestBlockReachesIngestFeedAndBackup(t *testing.T) {
	t.Parallel()
	const spamURL = "https://www.spam.com/"
	gateway := startIndex(t)
	gateway.indexLines(t, formatChangeLine(spamURL, 2020, `"links":[]`), formatChangeLine("https://a.com/", 2020, `"links":[{"url":"`+spamURL+`","anchor":"offer"}]`))
	before := decodeResult[api.CountResponse](t, gateway.requireSuccess(t, "count", spamURL, "--json"))
	require.Contains(t, gateway.runCommand(t, "block", "--domain", "www.spam.com").requireExitCode(t, exitUsage).stderr, `in the domain "spam.com"`)
	gateway.runCommand(t, "block", "spam.com").requireExitCode(t, exitUsage)

	gateway.requireSuccess(t, "block", "--domain", "SPAM.com")
	require.Equal(t, "0\n", gateway.requireSuccess(t, "count", spamURL).stdout)
	require.NotContains(t, gateway.requireSuccess(t, "page", "https://a.com/").stdout, "offer")
	require.Contains(t, gateway.requireSuccess(t, "watch", "--json", "--since", before.Token.String(), "--until", "now").stdout,
		`{"type":"link_removed","target":"`+spamURL+`","source":"https://a.com/","old_anchor":"offer","old_rel":[]}`)
	inputPath := filepath.Join(t.TempDir(), "recrawl.jsonl")
	require.NoError(t, os.WriteFile(inputPath, []byte(formatChangeLine(spamURL, 2021, `"links":[]`)), 0o600))
	require.Contains(t, gateway.requireSuccess(t, "ingest", inputPath).stdout, "blocked: 1")

	backupDirectory, restored := t.TempDir(), startIndex(t)
	gateway.requireSuccess(t, "backup", "--output-dir", backupDirectory)
	restored.requireSuccess(t, "restore", "--input-dir", backupDirectory)
	require.Equal(t, "domain  active  spam.com\n", restored.requireSuccess(t, "blocks").stdout)
	restored.requireSuccess(t, "unblock", "--domain", "spam.com")
	require.Equal(t, "https://a.com/\toffer\t\n", restored.requireSuccess(t, "inlinks", spamURL).stdout)
	require.Empty(t, restored.requireSuccess(t, "blocks").stdout)
	restored.requireSuccess(t, "verify")
}
