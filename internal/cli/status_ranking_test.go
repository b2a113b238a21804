package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
)

func TestStatusNamesQuarantinedRankingBucket(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	system.startWorker(t)
	require.NotContains(t, system.requireSuccess(t, "status").stdout, "ranking:")
	system.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: "xd", Row: "t.example", Column: "v"}, []byte{0xff})
	})
	system.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", rankedLines[0]))
	system.runCommand(t, "wait").requireExitCode(t, exitFailure)
	require.Regexp(t, `observer +ranking: lag .*, 1 quarantined`, system.requireSuccess(t, "status").stdout)

	// A new gateway knows no watermark of the ranking views.
	output := startGatewayFor(t, strings.Join(system.cluster.Coordinators(), ",")).requireSuccess(t, "status").stdout
	require.Regexp(t, `observer +ranking: 1 row blocked, one by: .*t\.example`, output)
	require.Regexp(t, `ranking +lag unknown`, output)

	system.requireSuccess(t, "verify", "--repair")
	system.requireSuccess(t, "wait")
	require.NotContains(t, system.requireSuccess(t, "status").stdout, "ranking:")
}
