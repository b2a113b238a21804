//go:build unix

package endtoend

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
)

// deployment is a cluster without "up", whose processes the test starts and stops as an
// operator would. Client commands go to the first gateway.
type deployment struct {
	*cluster
	t                                       *testing.T
	coordinators, stores, workers, gateways []*process
	nextPort                                int
}

// process is one node of a deployment.
type process struct {
	deployment                          *deployment
	role, name, address, monitorAddress string
	flags                               []string
	// binaryPath, unless empty, replaces the binary under test.
	binaryPath string
	// runtimeDirectory is empty until cutPower has been called.
	runtimeDirectory string
	// command is nil while the node is stopped. exited is closed once it has exited.
	command *exec.Cmd
	exited  chan struct{}
}

// startDeployment returns once three coordinators, the stores, two workers and two
// gateways are ready.
func startDeployment(t *testing.T, storeCount int, storeFlags ...string) *deployment {
	t.Helper()
	d := newDeployment(t, storeCount, storeFlags...)
	startProcesses(d.listProcesses()...)
	waitUntilReady(d.listProcesses()...)
	return d
}

// newDeployment starts no process.
func newDeployment(t *testing.T, storeCount int, storeFlags ...string) *deployment {
	t.Helper()
	// The ports of that many stores leave room for replacements.
	basePort, err := launcher.FindFreeBasePort(launcher.Config{StoreCount: 20})
	require.NoError(t, err)
	d := &deployment{cluster: &cluster{dataDirectory: t.TempDir()}, t: t, nextPort: basePort}
	require.NoError(t, os.Mkdir(filepath.Join(d.dataDirectory, "logs"), 0o700))
	t.Cleanup(func() {
		if t.Failed() {
			d.printLogs(t)
		}
	})
	d.coordinators = d.newProcesses("coordinator", 3)
	d.stores = d.newProcesses("store", storeCount, storeFlags...)
	d.workers = d.newProcesses("worker", 2)
	d.gateways = d.newProcesses("gateway", 2, "--shutdown-delay=2s")
	d.endpoint = "http://" + d.gateways[0].address
	d.gateway, err = api.NewClient(d.endpoint)
	require.NoError(t, err)
	t.Cleanup(d.gateway.Close)
	return d
}

func (d *deployment) newProcesses(role string, count int, flags ...string) (processes []*process) {
	for index := range count {
		p := &process{
			deployment: d, role: role, name: fmt.Sprintf("%s-%d", role, index+1), flags: flags,
			address: fmt.Sprint("127.0.0.1:", d.nextPort), monitorAddress: fmt.Sprint("127.0.0.1:", d.nextPort+1),
		}
		d.nextPort += 2
		d.t.Cleanup(func() { p.stop(syscall.SIGKILL) })
		processes = append(processes, p)
	}
	return processes
}

func (d *deployment) listProcesses() (processes []*process) {
	return append(append(append(append(processes, d.coordinators...), d.stores...), d.workers...), d.gateways...)
}

func (d *deployment) joinCoordinatorAddresses() string {
	var addresses []string
	for _, p := range d.coordinators {
		addresses = append(addresses, p.address)
	}
	return strings.Join(addresses, ",")
}

func (p *process) getDataDirectory() string { return filepath.Join(p.deployment.dataDirectory, p.name) }

func (p *process) getLogPath() string {
	return filepath.Join(p.deployment.dataDirectory, "logs", p.name+".log")
}

// start runs the node, with extraFlags for this run only.
func (p *process) start(extraFlags ...string) {
	t := p.deployment.t
	arguments := []string{p.role, "--name", p.name, "--coordinators", p.deployment.joinCoordinatorAddresses(), "--monitor-listen", p.monitorAddress, "--exit-on-stdin-close"}
	if p.role != "worker" {
		arguments = append(arguments, "--listen", p.address)
	}
	if p.role == "coordinator" || p.role == "store" {
		arguments = append(arguments, "--data-dir", p.getDataDirectory())
	}
	log, err := os.OpenFile(p.getLogPath(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	require.NoError(t, err)
	defer log.Close()
	command, exited := newCommand(context.Background(), append(append(arguments, p.flags...), extraFlags...)...), make(chan struct{})
	command.Path = cmp.Or(p.binaryPath, command.Path)
	command.Stderr, command.Env = log, append(command.Environ(), "RUNTIME_DIRECTORY="+p.runtimeDirectory)
	_, err = command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	p.command, p.exited = command, exited
	go func() {
		_ = command.Wait() // ProcessState holds the outcome.
		close(exited)
	}()
}

func startProcesses(processes ...*process) {
	for _, p := range processes {
		p.start()
	}
}

// stop signals the node, if it runs, and returns its exit code.
func (p *process) stop(signal syscall.Signal) int {
	if p.command == nil {
		return 0
	}
	_ = p.command.Process.Signal(signal) // It may have exited.
	<-p.exited
	exitCode := p.command.ProcessState.ExitCode()
	p.command = nil
	return exitCode
}

// cutPower kills the node, and takes its restart record from it as a reboot would.
func (p *process) cutPower() {
	p.stop(syscall.SIGKILL)
	p.runtimeDirectory = p.deployment.t.TempDir()
}

// requireFailure waits until the node exits by itself with message.
func (p *process) requireFailure(message string) {
	t := p.deployment.t
	t.Helper()
	waitUntil(t, p.name+" exits", p.hasExited)
	require.Equal(t, 1, p.stop(syscall.SIGKILL))
	log, err := os.ReadFile(p.getLogPath())
	require.NoError(t, err)
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	require.Contains(t, lines[len(lines)-1], message)
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func isAnswering(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (p *process) isReady() bool {
	return isAnswering(p.deployment.t.Context(), "http://"+p.monitorAddress+"/readyz")
}

func waitUntilReady(processes ...*process) {
	for _, p := range processes {
		waitUntil(p.deployment.t, p.name+" is ready", func() bool {
			require.False(p.deployment.t, p.hasExited(), "%s has exited", p.name)
			return p.isReady()
		})
	}
}
