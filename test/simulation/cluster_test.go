package simulation

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/gateway"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/test/faults/network"
	"github.com/cutwater/cutwater/test/faults/workload"
)

// gatewayAddress exists only in the simulated network. A gateway without credentials
// expects a loopback name.
const gatewayAddress = "localhost:80"

// createProcesses leaves every process stopped, and the nodes with the disks of a new cluster.
func (s *simulation) createProcesses(t *testing.T) {
	s.network.GetLatency = func() time.Duration { return drawLatency(s.NetworkLatency) }
	s.cluster = clustertest.Start(t, clustertest.Options{
		CoordinatorCount: *coordinatorCount, StoreCount: s.StoreCount, ReplicaCount: replicaCount,
		Retention: retention, DeadStoreTimeout: deadStoreTimeout, MergeDelay: mergeDelay,
		SplitBytes: s.SplitBytes, LogRetentionBytes: s.LogRetentionBytes, MemoryBytes: s.MemoryBytes,
		Clock:   func() time.Time { return time.Now().Add(s.clockOffset) },
		Network: &s.network, GetServerOptions: s.getServerOptions, Logger: s.logger,
		GetDialOptions: func(string) []grpc.DialOption { return s.tlsDialOptions },
	})
	for _, node := range slices.Concat(s.cluster.CoordinatorNodes, s.cluster.StoreNodes) {
		nodeRole, _, _ := strings.Cut(node.Name, "-")
		node.Stop()
		simulated := newSimulatedNode(node, s.SyncLatency)
		s.processes = append(s.processes, &process{program: simulated, name: node.Name, role: role(nodeRole), node: simulated})
	}
	s.addPrograms(t, roleGateway, 1, s.runGateway)
	s.addPrograms(t, roleWorker, workerCount, s.runWorkload)
	s.addPrograms(t, roleClient, clientCount, s.runWorkload)
}

func (s *simulation) addPrograms(t *testing.T, programRole role, count int, run func(context.Context, *process, *memnet.Host) error) {
	for index := range count {
		p := &process{name: fmt.Sprintf("%s-%d", programRole, index+1), role: programRole}
		p.program = &statelessProgram{name: p.name, network: &s.network, abort: s.abort, run: func(ctx context.Context, host *memnet.Host) error { return run(ctx, p, host) }}
		s.processes = append(s.processes, p)
		t.Cleanup(p.Kill)
	}
}

func (s *simulation) getServerOptions(nodeName string) []grpc.ServerOption {
	injector := network.NewInjector(nodeName)
	s.injectors = append(s.injectors, injector)
	s.applyRules()
	options := append(injector.GetServerOptions(), s.tlsServerOptions...)
	if s.UsesRelays && strings.HasPrefix(nodeName, string(roleCoordinator)) {
		options = append(options, grpc.ChainStreamInterceptor(network.MultiplyOracleLoad))
	}
	return options
}

// addRule applies rule to the messages of all nodes until removeRule is called.
func (s *simulation) addRule(rule network.Rule) (removeRule func()) {
	ruleIndex := len(s.rules)
	s.rules = append(s.rules, rule)
	s.applyRules()
	return func() {
		s.rules[ruleIndex] = network.Rule{}
		s.applyRules()
	}
}

func (s *simulation) applyRules() {
	for _, injector := range s.injectors {
		injector.SetRules(s.rules)
	}
}

func (s *simulation) listProcesses(roles ...role) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return !slices.Contains(roles, p.role) })
}

func excludeProcesses(processes, excluded []*process) []*process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *process) bool { return slices.Contains(excluded, p) })
}

func (s *simulation) findProcess(name string) *process {
	return s.processes[slices.IndexFunc(s.processes, func(p *process) bool { return p.name == name })]
}

func (s *simulation) readNodeFile(nodeName, fileName string) ([]byte, error) {
	file, err := s.findProcess(nodeName).node.Disk.Open("/data/" + fileName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (p *process) getDialOptions(host *memnet.Host, tlsOptions []grpc.DialOption) []grpc.DialOption {
	return append([]grpc.DialOption{tunnel.WithDialer(host.Dial), p.staller.GetDialOption()}, tlsOptions...)
}

func (s *simulation) runGateway(ctx context.Context, p *process, host *memnet.Host) error {
	listener, err := host.Listen(gatewayAddress)
	if err != nil {
		return err
	}
	return gateway.Run(ctx, gateway.Config{
		Listener: listener, Coordinators: s.cluster.Coordinators(), DialOptions: p.getDialOptions(host, s.tlsDialOptions),
		ShutdownTimeout: time.Second, Logger: s.logger.With("node", p.name),
	})
}

func (s *simulation) runWorkload(ctx context.Context, p *process, host *memnet.Host) error {
	opened, err := client.Open(client.Config{Coordinators: s.cluster.Coordinators(), DialOptions: p.getDialOptions(host, s.tlsDialOptions)})
	if err != nil {
		return err
	}
	defer opened.Close()
	p.storage = &workload.Storage{Client: opened, Recorder: s.operator.Recorder, IntervalFactor: loadIntervalFactor}
	if p.role == roleClient {
		loadContext, cancel := context.WithCancel(s.loadContext)
		context.AfterFunc(ctx, cancel)
		p.storage.Run(loadContext, rand.Uint64())
		<-ctx.Done()
		return nil
	}
	return s.runWorker(ctx, observer.Options{Name: p.name, Logger: s.logger.With("node", p.name)}, p.storage)
}

func (s *simulation) runWorker(ctx context.Context, options observer.Options, storage *workload.Storage) error {
	index, err := linkindex.OpenWhenAvailable(ctx, storage.Client, options.Logger)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("open the link index: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return observer.Run(ctx, storage.Client, options, append(storage.ListObservers(), index.Observer(), index.RankingObserver())...)
	})
	group.Go(func() error {
		select {
		case <-s.backfillStarted:
			return observer.Run(ctx, storage.Client, options, storage.ListBackfilledObservers()...)
		case <-ctx.Done():
			return nil
		}
	})
	return group.Wait()
}
