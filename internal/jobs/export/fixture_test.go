package export

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
	"github.com/cutwater/cutwater/test/tokentest"
)

const testSegmentCount = 3

// testGateway serves the export requests of an index whose rows depend only on the snapshot.
type testGateway struct {
	client *api.Client
	// snapshot is that of the next plan, and indexID changes if the cluster is replaced.
	snapshot, indexID atomic.Uint64
	interceptor       atomic.Pointer[s3test.Interceptor]
}

func startGateway(t *testing.T) *testGateway {
	g, routes := &testGateway{}, http.NewServeMux()
	g.snapshot.Store(2)
	g.indexID.Store(1)
	g.setInterceptor(s3test.ForwardRequest)
	routes.HandleFunc("/v1/ready", func(response http.ResponseWriter, _ *http.Request) {
		ready := api.ReadyResponse{IndexID: client.Timestamp(g.indexID.Load()), IsConfirmed: true}
		_ = json.NewEncoder(response).Encode(ready)
	})
	routes.HandleFunc("/v1/export", g.servePlan)
	routes.HandleFunc("/v1/export/{file}", g.serveSegment)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		(*g.interceptor.Load())(response, request, routes)
	}))
	t.Cleanup(server.Close)
	var err error
	g.client, err = api.NewClient(server.URL)
	require.NoError(t, err)
	t.Cleanup(g.client.Close)
	return g
}

func (g *testGateway) setInterceptor(interceptor s3test.Interceptor) {
	g.interceptor.Store(&interceptor)
}

func (g *testGateway) servePlan(response http.ResponseWriter, request *http.Request) {
	token := tokentest.NewToken(1, client.Timestamp(g.snapshot.Load()))
	plan := api.ExportPlan{Snapshot: api.Snapshot{Token: token, IndexID: client.Timestamp(g.indexID.Load())}}
	for name := range strings.SplitSeq(request.URL.Query().Get("files"), ",") {
		file := api.PlannedFile{Name: name}
		for index := range testSegmentCount {
			file.Segments = append(file.Segments, api.Segment{Range: strconv.Itoa(index), ByteCount: 100})
		}
		plan.Files = append(plan.Files, file)
	}
	_ = json.NewEncoder(response).Encode(plan)
}

// formatSegment returns one row. Pairs of snapshots have equal rows, and so objects with equal entity tags.
// Two segments of the links fill a part of an upload.
func formatSegment(fileName string, snapshot client.Timestamp, bounds string) string {
	padding := ""
	if fileName == api.FileInlinks {
		padding = strings.Repeat("x", 3<<20)
	}
	return fmt.Sprintf(`{"version":%d,"segment":%s,"file":%q,"padding":"%s"}`+"\n", snapshot/2, bounds, fileName, padding)
}

func (g *testGateway) serveSegment(response http.ResponseWriter, request *http.Request) {
	query, indexID := request.URL.Query(), strconv.FormatUint(g.indexID.Load(), 10)
	token, err := client.ParseToken(query.Get("snapshot"))
	if err != nil || query.Get("index_id") != indexID {
		response.WriteHeader(api.GetStatusCode(api.CodeSnapshotTooOld))
		_ = json.NewEncoder(response).Encode(api.ErrorResponse{Error: &api.Error{Code: api.CodeSnapshotTooOld}})
		return
	}
	for name, value := range map[string]string{
		api.HeaderSnapshot: token.String(), api.HeaderIndexID: indexID, api.HeaderSnapshotAge: "0",
		"Trailer": api.TrailerRowCount,
	} {
		response.Header().Set(name, value)
	}
	fmt.Fprint(response, formatSegment(request.PathValue("file"), token.Timestamp(), query.Get("range")))
	response.Header().Set(api.TrailerRowCount, "1")
}

// newJob returns a job that sends each request up to three times.
func (g *testGateway) newJob(t *testing.T, directory location.Directory, resumes bool, fileNames ...string) *Job {
	return &Job{
		Gateway: g.client, Directory: directory, Resumes: resumes, LimitStaging: context.WithCancel, Notify: t.Logf,
		Options: api.ExportOptions{Format: api.FormatJSONLines, Files: strings.Join(fileNames, ",")},
		Retry: func(ctx context.Context, attempt func(context.Context) error) (err error) {
			for range 3 {
				if err = attempt(ctx); !api.IsRetryable(err) {
					break
				}
			}
			return err
		},
	}
}

func openPrefix(t *testing.T, key string) location.Directory {
	directory, err := location.Open(t.Context(), "s3://"+s3test.Bucket+"/"+key)
	require.NoError(t, err)
	return directory
}

// readExport returns the files that a reader can parse. It fails unless all are whole, and of one version.
func readExport(t *testing.T, directory location.Directory) (fileNames []string, version client.Timestamp) {
	t.Helper()
	for _, name := range api.ListExportFiles() {
		content, err := location.ReadFile(t.Context(), directory, name)
		if errors.Is(err, fs.ErrNotExist) || location.IsPlaceholder(content) {
			continue
		}
		require.NoError(t, err)
		if fileNames = append(fileNames, name); version == 0 {
			_, err = fmt.Sscanf(string(content), `{"version":%d`, &version)
			require.NoError(t, err, name)
		}
		var expected strings.Builder
		for index := range testSegmentCount {
			expected.WriteString(formatSegment(name, 2*version, strconv.Itoa(index)))
		}
		require.True(t, expected.String() == string(content), "%s is not that of version %d: %.80s", name, version, content)
	}
	return fileNames, version
}

// hasResult reports whether directory has exactly the files of result.
func hasResult(t *testing.T, directory location.Directory, result *Result) bool {
	t.Helper()
	fileNames, version := readExport(t, directory)
	return version == result.Token.Timestamp()/2 && len(fileNames) == len(result.RowCounts) &&
		!slices.ContainsFunc(fileNames, func(name string) bool { return result.RowCounts[name] != testSegmentCount })
}

func requireExport(t *testing.T, job *Job) *Result {
	t.Helper()
	result, err := job.Run(t.Context())
	require.NoError(t, err)
	require.True(t, hasResult(t, job.Directory, result))
	return result
}
