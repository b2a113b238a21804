//go:build unix

package endtoend

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/test/reference"
)

// reverseProxy is a program with its default settings. Its configuration takes the listen
// address and two upstream addresses.
type reverseProxy struct {
	executableVariable string
	arguments          []string
	configuration      string
}

var reverseProxyByName = map[string]reverseProxy{
	// max_fails=0 keeps a restarted gateway in the rotation.
	"nginx": {"CUTWATER_NGINX", []string{"-p", ".", "-e", "stderr", "-c"}, `
daemon off; master_process off; pid nginx.pid; events {}
http {
  access_log off;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  upstream gateways { server %[2]s max_fails=0; server %[3]s max_fails=0; }
  server { listen %[1]s; location / { proxy_pass http://gateways; proxy_set_header Host localhost; } }
}
`},
	"haproxy": {"CUTWATER_HAPROXY", []string{"-db", "-n", "256", "-f"}, `
defaults
  mode http
  timeout connect 5s
  timeout client 50s
  timeout server 50s
listen gateways
  bind %s
  server first %s
  server second %s
`},
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// startProxy makes a proxy the endpoint of d. It balances over the first gateway and secondAddress.
func (d *deployment) startProxy(proxy reverseProxy, secondAddress string) {
	address := fmt.Sprint("127.0.0.1:", d.nextPort)
	d.nextPort++
	d.endpoint = proxy.startProcess(d.t, d.t.TempDir(), address, d.gateways[0].address, secondAddress)
}

// startProcess runs proxy in directory until the test ends, and returns its endpoint.
func (proxy reverseProxy) startProcess(t *testing.T, directory, address, firstAddress, secondAddress string) string {
	path := filepath.Join(directory, "proxy.conf")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, proxy.configuration, address, firstAddress, secondAddress), 0o600))
	command := exec.CommandContext(t.Context(), os.Getenv(proxy.executableVariable), append(proxy.arguments, path)...)
	command.Dir, command.Stderr = filepath.Dir(path), t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	endpoint := "http://" + address
	waitUntil(t, "the proxy is ready", func() bool { return isAnswering(t.Context(), endpoint+"/v1/ready") })
	return endpoint
}

func TestProxyReachesGatewayWithTLSByDirectivesOfManual(t *testing.T) {
	t.Parallel()
	proxy := reverseProxyByName["nginx"]
	if os.Getenv(proxy.executableVariable) == "" {
		t.Skipf(`%s is not set; run "make check-proxies"`, proxy.executableVariable)
	}
	manual, err := os.ReadFile("../../docs/operations/deployment.md")
	require.NoError(t, err)
	directives := regexp.MustCompile("proxy_pass https://[^`]*").Find(manual)
	require.NotEmpty(t, directives, "the manual has no nginx directives for TLS")
	proxy.configuration = strings.Replace(proxy.configuration, "proxy_pass http://gateways; proxy_set_header Host localhost;", string(directives), 1)

	c := startClusterWithTLS(t, true)
	directory, gatewayAddress := t.TempDir(), strings.TrimPrefix(c.endpoint, "https://")
	require.NoError(t, os.Symlink(c.readManifest(t).TLSDirectory, filepath.Join(directory, "tls")))
	freePort, err := launcher.FindFreeBasePort(launcher.Config{})
	require.NoError(t, err)
	endpoint := proxy.startProcess(t, directory, fmt.Sprint("127.0.0.1:", freePort), gatewayAddress, gatewayAddress)
	connectionFlags := []string{"--endpoint", endpoint, "--token-file", filepath.Join(directory, "tls", "client", "admin.token")}
	for _, arguments := range [][]string{{"ingest", "-"}, {"wait"}, {"export", "--output-dir", t.TempDir()}} {
		_, err := runCommand(t.Context(), strings.NewReader(formatIncompressiblePage()), append(arguments, connectionFlags...)...)
		require.NoError(t, err, arguments)
	}
}

// killingRelay forwards TCP connections to a gateway. If victim is set, it kills that
// process between the headers and the body of the next streamed response.
type killingRelay struct {
	net.Listener
	gatewayAddress string
	victim         atomic.Pointer[os.Process]
}

func startKillingRelay(t *testing.T, gatewayAddress string) *killingRelay {
	relay := &killingRelay{Listener: listenOnLoopback(t), gatewayAddress: gatewayAddress}
	go func() {
		for connection, err := relay.Accept(); err == nil; connection, err = relay.Accept() {
			go relay.forwardConnection(connection)
		}
	}()
	return relay
}

func (r *killingRelay) forwardConnection(downstream net.Conn) {
	defer downstream.Close()
	upstream, err := net.Dial("tcp", r.gatewayAddress)
	if err != nil {
		return
	}
	defer upstream.Close()
	go func() {
		_, _ = io.Copy(upstream, downstream)
		_ = upstream.Close()
	}()
	for responses := bufio.NewReader(upstream); err == nil; {
		_, err = responses.Peek(1)
		content, _ := responses.Peek(responses.Buffered())
		if head, _, isHead := bytes.Cut(content, []byte("\r\n\r\n")); isHead && bytes.HasPrefix(head, []byte("HTTP/1.")) && !bytes.Contains(head, []byte("Content-Length")) {
			if victim := r.victim.Swap(nil); victim != nil {
				_ = victim.Kill()
				fmt.Fprintf(downstream, "%s\r\n\r\n", head)
				return
			}
		}
		if _, copyErr := io.CopyN(downstream, responses, int64(len(content))); copyErr != nil {
			return
		}
	}
}

// formatIncompressiblePage returns a page that exceeds nginx's limit of 1 MiB on a request
// body even in a compressed backup chunk.
func formatIncompressiblePage() string {
	random, path, links := rand.NewChaCha8([32]byte{1}), make([]byte, 1900), `"https://large.example/a"`
	for range 700 {
		_, _ = random.Read(path)
		links += fmt.Sprintf(`,"https://large.example/%x"`, path)
	}
	return `{"url":"https://large.example/","fetched_at":"2020-01-01T00:00:00Z","links":[` + links + "]}\n"
}

func TestProxyWithDefaultSettings(t *testing.T) {
	t.Parallel()
	for name, proxy := range reverseProxyByName {
		t.Run(name, func(t *testing.T) {
			if os.Getenv(proxy.executableVariable) == "" {
				t.Skipf(`%s is not set; run "make check-proxies"`, proxy.executableVariable)
			}
			t.Parallel()
			input, err := runCommand(t.Context(), nil, "generate", "--seed", "5", "--changes", "10000")
			require.NoError(t, err)
			input += formatIncompressiblePage()
			var expected reference.Index
			require.NoError(t, expected.AddChanges(strings.NewReader(input)))

			source := startDeployment(t, 3)
			relay := startKillingRelay(t, source.gateways[1].address)
			source.startProxy(proxy, relay.Addr().String())
			source.runClient(t, strings.NewReader(input), "ingest", "-")
			source.runClient(t, nil, "wait")
			source.requireVerified(t)
			runWithKill := func(arguments ...string) (outputDirectory string) {
				gateway, outputDirectory := source.gateways[1], t.TempDir()
				relay.victim.Store(gateway.command.Process)
				source.runClient(t, nil, append(arguments, "--output-dir", outputDirectory)...)
				require.Nil(t, relay.victim.Load(), "%v did not reach the second gateway", arguments)
				gateway.stop(syscall.SIGKILL)
				gateway.start()
				waitUntilReady(gateway)
				return outputDirectory
			}
			backupDirectory := runWithKill("backup")
			requireExport(t, &expected, runWithKill("export"))
			paths, err := filepath.Glob(filepath.Join(runWithKill("export", "--format", "parquet"), "*.parquet"))
			require.NoError(t, err)
			require.Len(t, paths, 7)
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				require.True(t, len(content) > 8 && bytes.HasSuffix(content, []byte("PAR1")), "%s has no footer", path)
			}

			target := startDeployment(t, 3)
			target.startProxy(proxy, target.gateways[1].address)
			target.runClient(t, nil, "restore", "--input-dir", backupDirectory)
			requireExport(t, &expected, target.exportViews(t))
			target.requirePlainClientDetectsKill()
		})
	}
}

// requirePlainClientDetectsKill kills the gateways during an export that exceeds the socket
// buffers, and during a feed.
func (d *deployment) requirePlainClientDetectsKill() {
	var bodies []io.Reader
	for _, path := range []string{"/v1/export/inlinks.jsonl", "/v1/changes?interval=1m"} {
		response, err := (&http.Client{Timeout: conditionTimeout}).Get(d.endpoint + path)
		require.NoError(d.t, err)
		defer response.Body.Close()
		require.Equal(d.t, http.StatusOK, response.StatusCode)
		body := bufio.NewReader(response.Body)
		_, err = body.ReadString('\n')
		require.NoError(d.t, err, "the proxy buffers %s", path)
		bodies = append(bodies, body)
	}
	for _, gateway := range d.gateways {
		gateway.stop(syscall.SIGKILL)
	}
	for _, body := range bodies {
		_, err := io.Copy(io.Discard, body)
		require.Error(d.t, err)
	}
}
