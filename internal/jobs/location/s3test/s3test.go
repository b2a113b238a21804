// Package s3test runs a MinIO server for a test, behind a proxy that injects faults.
package s3test

import (
	"bytes"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// Bucket exists in every Server.
const Bucket = "bucket"

// programVariable names the MinIO program. "make check-s3" sets it.
const programVariable = "CUTWATER_MINIO"

// Interceptor handles a request in place of the server, to which forward passes it.
type Interceptor func(response http.ResponseWriter, request *http.Request, forward http.Handler)

// Server is the S3 server that the environment of the test names.
type Server struct {
	Client      *s3.Client
	interceptor atomic.Pointer[Interceptor]
}

// Start skips the test if there is no MinIO program. The test must not be parallel.
func Start(t *testing.T) *Server {
	program := os.Getenv(programVariable)
	if program == "" {
		t.Skip(programVariable + " is not set")
	}
	const accessKey, secretKey = "test-access-key", "test-secret-key"
	address := startProcess(t, program, "MINIO_ROOT_USER="+accessKey, "MINIO_ROOT_PASSWORD="+secretKey)
	server, forward := &Server{}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	forward.ErrorLog = log.New(io.Discard, "", 0)
	server.SetInterceptor(nil)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		(*server.interceptor.Load())(response, request, forward)
	}))
	t.Cleanup(proxy.Close)
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL": proxy.URL, "AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey,
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	settings, err := config.LoadDefaultConfig(t.Context(), config.WithRegion("us-east-1"), config.WithRetryMaxAttempts(10))
	require.NoError(t, err)
	server.Client = s3.NewFromConfig(settings, func(options *s3.Options) { options.UsePathStyle = true })
	_, err = server.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(Bucket)})
	require.NoError(t, err)
	return server
}

func startProcess(t *testing.T, program string, environment ...string) (address string) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address = listener.Addr().String()
	require.NoError(t, listener.Close())
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), program, "server", "--quiet", "--address", address, t.TempDir())
	// Without MINIO_UPDATE=off, the server would ask its maker for a newer version.
	command.Env, command.Stdout, command.Stderr = append(environment, "HOME="+t.TempDir(), "MINIO_UPDATE=off", "MINIO_BROWSER=off"), &output, &output
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait()
	}()
	t.Cleanup(func() { <-exited })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/minio/health/cluster", nil)
	require.NoError(t, err)
	for {
		if response, err := http.DefaultClient.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return address
		}
		select {
		case <-exited:
			t.Fatalf("%s has exited: %s", program, &output)
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// SetInterceptor applies to all later requests. nil forwards them.
func (s *Server) SetInterceptor(interceptor Interceptor) {
	if interceptor == nil {
		interceptor = ForwardRequest
	}
	s.interceptor.Store(&interceptor)
}

// CountUploads returns the number of unfinished multipart uploads of key.
func (s *Server) CountUploads(t *testing.T, key string) int {
	output, err := s.Client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: aws.String(Bucket), Prefix: &key})
	require.NoError(t, err)
	return len(output.Uploads)
}
