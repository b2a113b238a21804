package launcher

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cutwater/cutwater/internal/network/security"
)

// Role is the command that a node runs.
type Role string

// The roles of the nodes.
const (
	RoleCoordinator Role = "coordinator"
	RoleStore       Role = "store"
	RoleWorker      Role = "worker"
	RoleGateway     Role = "gateway"
)

// Process describes one node of a local cluster.
type Process struct {
	// Name is the role and a 1-based number, such as "store-1".
	Name string `json:"name"`
	Role Role   `json:"role"`
	// PID identifies the most recent process of the node.
	PID int `json:"pid"`
	// Running is false from the exit of that process until the restart.
	Running      bool `json:"running"`
	RestartCount int  `json:"restarts"`
	// DataDirectory is absolute, and empty for a worker or a gateway.
	DataDirectory string `json:"data_dir"`
	// Address is the listen address, and empty for a worker.
	Address string `json:"address,omitempty"`
	// MonitorAddress serves /metrics, /healthz and /readyz.
	MonitorAddress string `json:"monitor_address"`
	// LogFile receives the stdout and stderr of the node.
	LogFile string `json:"log_file"`
}

// listCoordinatorAddresses returns the advertised addresses of the coordinators. The gateway
// has the base port, the coordinators the next ones, and then the stores.
func listCoordinatorAddresses(config *Config) []string {
	addresses := make([]string, coordinatorCount)
	for index := range addresses {
		addresses[index] = config.GetAdvertiseAddress(formatAddress(config.BasePort + 1 + index))
	}
	return addresses
}

// ListStatefulProcesses returns the coordinators and stores of a new cluster with config.
func ListStatefulProcesses(config Config) (processes []Process) {
	config.applyDefaults(layout{})
	for _, planned := range planNodes(&config) {
		if planned.process.DataDirectory != "" {
			processes = append(processes, planned.process)
		}
	}
	return processes
}

// formatName returns a Process.Name.
func formatName(role Role, number int) string { return fmt.Sprintf("%s-%d", role, number) }

// planNodes returns the nodes of config in start order, none of them started.
func planNodes(config *Config) []*node {
	coordinators := listCoordinatorAddresses(config)
	firstStorePort := config.BasePort + 1 + coordinatorCount
	firstMonitorPort := firstStorePort + config.StoreCount

	var nodes []*node
	addNode := func(role Role, index int, address string) {
		name := formatName(role, index+1)
		process := Process{Name: name, Role: role, Address: address, LogFile: filepath.Join(config.DataDirectory, logDirectoryName, name+".log")}
		if role == RoleCoordinator || role == RoleStore {
			process.DataDirectory = filepath.Join(config.DataDirectory, name)
		}
		process.MonitorAddress = formatAddress(firstMonitorPort + len(nodes))
		nodes = append(nodes, &node{process: process, arguments: buildArguments(config, process, coordinators)})
	}
	for index := range coordinators {
		addNode(RoleCoordinator, index, formatAddress(config.BasePort+1+index))
	}
	for index := range config.StoreCount {
		addNode(RoleStore, index, formatAddress(firstStorePort+index))
	}
	for index := range config.WorkerCount {
		addNode(RoleWorker, index, "")
	}
	addNode(RoleGateway, 0, formatAddress(config.BasePort))
	return nodes
}

// buildArguments returns the command line of process, without the executable.
func buildArguments(config *Config, process Process, coordinators []string) []string {
	arguments := []string{string(process.Role), "--name=" + process.Name, "--coordinators=" + strings.Join(coordinators, ","), "--exit-on-stdin-close"}
	arguments = appendFlag(arguments, "data-dir", process.DataDirectory)
	arguments = appendFlag(arguments, "listen", process.Address)
	arguments = appendFlag(arguments, "advertise", config.AdvertiseAddresses[process.Address])
	arguments = appendFlag(arguments, "monitor-listen", process.MonitorAddress)
	arguments = appendFlag(arguments, "debug", config.EnableDebug)
	arguments = appendFlag(arguments, "log-level", config.LogLevel)
	tlsDirectory := config.getTLSPath(security.NodeDirectoryName)
	if process.Role == RoleGateway {
		tlsDirectory = config.getTLSPath(security.GatewayDirectoryName)
	}
	arguments = appendFlag(arguments, "tls-dir", tlsDirectory)
	switch process.Role {
	case RoleCoordinator:
		arguments = appendFlag(arguments, "replicas", config.ReplicaCount)
		arguments = appendFlag(arguments, "gc-retention", config.Retention)
		arguments = appendFlag(arguments, "dead-store-timeout", config.DeadStoreTimeout)
	case RoleStore:
		arguments = appendFlag(arguments, "memory", int64(config.StoreMemory))
		arguments = appendFlag(arguments, "split-bytes", config.SplitBytes)
		arguments = appendFlag(arguments, "log-retention-bytes", config.LogRetentionBytes)
		arguments = appendFlag(arguments, "max-backlog", config.MaxBacklog)
	case RoleWorker:
		arguments = appendFlag(arguments, "concurrency", config.WorkerConcurrency)
	case RoleGateway:
		// No load balancer has another gateway to turn to, and the workers that a request
		// may wait for stop at the same time.
		arguments = append(arguments, "--shutdown-delay=0", "--shutdown-timeout=5s")
		if config.OmitsRankingViews {
			arguments = append(arguments, "--ranking-views=false")
		}
	}
	return append(arguments, config.NodeArguments[process.Name]...)
}

// appendFlag appends --name=value unless value is zero.
func appendFlag[Value comparable](arguments []string, name string, value Value) []string {
	var zero Value
	if value == zero {
		return arguments
	}
	return append(arguments, fmt.Sprintf("--%s=%v", name, value))
}
