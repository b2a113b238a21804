package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/backup"
	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/test/faults/workload"
)

// checkBackup takes a backup under faults, and restores it into a cluster that has none.
// It records that cluster's tables before its worker starts, and its views afterwards.
func (r *run) checkBackup() error {
	backupDirectory, restoredDirectory := filepath.Join(r.directory, "backup"), filepath.Join(r.directory, "restored")
	err := r.waitForProgress("take a backup", func(ctx context.Context) error {
		// An attempt can time out after it has completed the backup.
		if err := os.RemoveAll(backupDirectory); err != nil {
			return err
		}
		return runCommand(ctx, r.cluster, "backup", "--output-dir", backupDirectory)
	})
	if err != nil {
		return err
	}
	reader, err := backup.Open(backupDirectory)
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
	gateway, err := api.NewClient(restored.getEndpoint())
	if err != nil {
		return err
	}
	defer gateway.Close()
	storage, crawl := &workload.Storage{Client: restoredClient, Recorder: r.recorder}, &workload.Crawl{Gateway: gateway, Recorder: r.recorder}
	return runSteps(
		func() error {
			return forEachProcess(restored.listProcesses(roleCoordinator, roleStore, roleGateway), (*process).start)
		},
		func() error { return r.waitForProgress("start the gateway for the restore", gateway.CheckReady) },
		func() error {
			ctx, cancel := r.withProgressTimeout()
			defer cancel()
			return runCommand(ctx, restored, "restore", "--input-dir", backupDirectory)
		},
		func() error {
			return r.waitForProgress("read the restored state", func(ctx context.Context) error { return storage.RecordRestoredState(ctx, reader.Snapshot) })
		},
		func() error { return writeBackfillMarker(restoredDirectory) },
		restored.listProcesses(roleWorker)[0].start,
		func() error { return r.waitForProgress("verify the restored views", crawl.VerifyRestoredViews) },
		func() error {
			return r.waitForProgress("compare the restored queue", func(ctx context.Context) error { return storage.CompareQueue(ctx, workload.CheckRestoredQueueTotals) })
		},
	)
}

// runCommand runs a command of the cutwater binary on the gateway of c.
func runCommand(ctx context.Context, c *cluster, arguments ...string) error {
	var stderr strings.Builder
	if exitCode := cli.Run(ctx, append(arguments, "--endpoint", c.getEndpoint()), nil, io.Discard, &stderr); exitCode != 0 {
		return fmt.Errorf("%s exited with code %d: %s", arguments[0], exitCode, &stderr)
	}
	return nil
}
