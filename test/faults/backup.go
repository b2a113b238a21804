package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/internal/gateway"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/test/faults/workload"
)

// checkBackup takes a backup under faults, and restores it into a cluster that has none.
// It records that cluster's tables before its worker starts, and its views afterwards.
func (r *run) checkBackup() error {
	backupDirectory, restoredDirectory := filepath.Join(r.directory, "backup"), filepath.Join(r.directory, "restored")
	err := r.waitForProgress("take a backup", func(ctx context.Context) error { return r.takeBackup(ctx, backupDirectory) })
	if err != nil {
		return err
	}
	reader, err := backup.Open(context.Background(), location.Local(backupDirectory))
	if err != nil {
		return err
	}
	restored, err := newCluster(restoredDirectory, layout{roleCoordinator: 1, roleStore: 1, roleGateway: 1, roleWorker: 1}, 1, r.fail)
	defer restored.close()
	if err != nil {
		return err
	}
	restoredClient, err := client.Open(client.Config{Coordinators: restored.coordinators})
	if err != nil {
		return err
	}
	defer restoredClient.Close()
	restoredGateway, err := api.NewClient(restored.getEndpoint())
	if err != nil {
		return err
	}
	defer restoredGateway.Close()
	storage, crawl := &workload.Storage{Client: restoredClient, Recorder: r.recorder}, &workload.Crawl{Gateway: restoredGateway, Recorder: r.recorder}
	return runSteps(
		func() error {
			return forEachProcess(restored.listProcesses(roleCoordinator, roleStore, roleGateway), (*process).start)
		},
		func() error {
			return r.waitForProgress("start the gateway for the restore", restoredGateway.CheckReady)
		},
		func() error {
			ctx, cancel := r.withProgressTimeout()
			defer cancel()
			return runCommand(ctx, restored.getEndpoint(), io.Discard, "restore", "--input-dir", backupDirectory)
		},
		func() error {
			return r.waitForProgress("read the restored state", func(ctx context.Context) error { return storage.RecordRestoredState(ctx, reader.Snapshot.Timestamp()) })
		},
		func() error { return writeBackfillMarker(restoredDirectory) },
		restored.listProcesses(roleWorker)[0].start,
		func() error { return r.waitForProgress("verify the restored views", crawl.VerifyRestoredViews) },
		func() error {
			return r.waitForProgress("compare the restored queue", func(ctx context.Context) error { return storage.CompareQueue(ctx, workload.CheckRestoredQueueTotals) })
		},
	)
}

// takeBackup runs a gateway of its own, to which the network faults of the other apply.
// The leases of that gateway would hold garbage collection back for a minute, so it releases them.
func (r *run) takeBackup(ctx context.Context, outputDirectory string) error {
	// An earlier attempt can have timed out after it completed the backup.
	if err := os.RemoveAll(outputDirectory); err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	gatewayContext, cancel := context.WithCancel(ctx)
	result, leases := make(chan error, 1), &leaseRecorder{}
	go func() {
		result <- gateway.Run(gatewayContext, gateway.Config{
			Listener: listener, Coordinators: r.cluster.coordinators, DialOptions: []grpc.DialOption{leases.getDialOption()},
			Logger: r.logger, ShutdownTimeout: time.Second,
		})
	}()
	err = runCommand(ctx, "http://"+listener.Addr().String(), io.Discard, "backup", "--output-dir", outputDirectory)
	cancel()
	err = errors.Join(err, <-result)
	return errors.Join(err, r.waitForProgress("release the leases of the backup", func(ctx context.Context) error { return leases.releaseLeases(ctx, r.router) }))
}

// runCommand runs a command of the cutwater binary.
func runCommand(ctx context.Context, endpoint string, stdout io.Writer, arguments ...string) error {
	var stderr strings.Builder
	if exitCode := cli.Run(ctx, append(arguments, "--endpoint", endpoint), nil, stdout, &stderr); exitCode != 0 {
		return fmt.Errorf("%s exited with code %d: %s", arguments[0], exitCode, &stderr)
	}
	return nil
}
