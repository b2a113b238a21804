package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	maxInputIDBytes = 128
	// derivationMemoryBytes covers the write buffer of one batch, and its encoding.
	derivationMemoryBytes = 24 << 20
)

// runLoadStep is linkindex.InitialLoad.RunStep for the partition and the attempt of incoming.
func (s *jobService) runLoadStep(ctx context.Context, incoming *request, step func(linkindex.InitialLoad) error) error {
	partition, partitionErr := incoming.getPartition()
	attempt, attemptErr := incoming.getImportAttempt()
	if err := cmp.Or(partitionErr, attemptErr); err != nil {
		return err
	}
	return convertLoadError(s.index.NewInitialLoad(partition).RunStep(ctx, attempt, step))
}

// convertLoadError names the operation that was refused.
func convertLoadError(err error) error {
	if errors.Is(err, admin.ErrRestoreRefused) {
		return newError(api.CodeRestoreRefused, "%s", strings.Replace(err.Error(), admin.ErrRestoreRefused.Error(), "initial load is refused", 1))
	}
	return err
}

// waitForMemory is reserveMemory for a request that waits instead of failing.
func (s *jobService) waitForMemory(ctx context.Context, byteCount int64) (release func(), _ error) {
	byteCount = min(byteCount, s.limits.maxReservedBytes)
	waitContext, cancel := context.WithTimeout(ctx, ingest.BulkWaitTimeout)
	defer cancel()
	if s.readMemory.total.Acquire(waitContext, byteCount) != nil {
		return nil, newError(api.CodeOverloaded,
			"gateway could not reserve %d bytes of its --memory within %s: earlier requests are not committed yet",
			byteCount, ingest.BulkWaitTimeout)
	}
	return func() { s.readMemory.total.Release(byteCount) }, nil
}

func (s *jobService) handleAdvanceLoad(ctx context.Context, incoming *request) (any, error) {
	inputID := incoming.parameters.Get("input_id")
	if len(inputID) > maxInputIDBytes {
		return nil, newInvalidRequestError("parameter input_id has %d bytes; the limit is %d", len(inputID), maxInputIDBytes)
	}
	var status linkindex.LoadStatus
	err := s.runLoadStep(ctx, incoming, func(load linkindex.InitialLoad) (err error) {
		status, err = load.Advance(ctx, inputID)
		return err
	})
	if err != nil {
		return nil, err
	}
	if status.Stage == api.LoadStageComplete && isFirstLoadPartition(incoming) && inputID != "" {
		s.beginRequestEvent(initialLoadEventKind, incoming)(nil)
	}
	response := api.LoadStatus{Stage: string(status.Stage), InputID: status.InputID, AwaitedPartitions: status.AwaitedPartitions, RangeCount: status.RangeCount, Attempt: api.ImportAttempt(status.Attempt)}
	for _, cursor := range status.Cursors {
		response.Cursors = append(response.Cursors, api.LoadCursor(cursor))
	}
	if response.Stage == api.LoadStageComplete {
		var now client.Timestamp
		now, err = s.cluster.AllocateTimestamp(ctx)
		response.CommitTimestamp = s.cluster.GetTimeline().NewToken(now)
	}
	return response, err
}

func (s *jobService) handleLoadPages(ctx context.Context, incoming *request) (any, error) {
	// The versions, their write buffer and its encoding each take about half of the lines.
	memoryBytes := int64(3 * ingest.MaxPageBatchBytes)
	if incoming.ContentLength >= 0 {
		memoryBytes = min(memoryBytes, 2*incoming.ContentLength)
	}
	release, err := s.waitForMemory(ctx, memoryBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	return s.ingestWithCheckpoint(ctx, incoming, false, func(ctx context.Context, incoming *request) (response *api.IngestResponse, _ error) {
		err := s.runLoadStep(ctx, incoming, func(load linkindex.InitialLoad) (err error) {
			response, err = s.readPageBatches(ctx, incoming, func(ctx context.Context, versions []linkindex.Version) error {
				return s.loadBatcher.importVersions(ctx, load.GetTargetID(), versions, load.ImportPages)
			})
			return err
		})
		return response, err
	})
}

func (s *jobService) handleDeriveViews(ctx context.Context, incoming *request) (any, error) {
	body, err := readBackupBody(incoming)
	if err != nil {
		return nil, err
	}
	var cursor api.LoadCursor
	if err := json.Unmarshal(body, &cursor); err != nil || cursor.RangeIndex >= cursor.RangeCount {
		return nil, newInvalidRequestError("request body is %.100q, expected a cursor of an initial load", body)
	}
	release, err := s.waitForMemory(ctx, derivationMemoryBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	var response api.DerivationResponse
	err = s.runLoadStep(ctx, incoming, func(load linkindex.InitialLoad) error {
		next, pageCount, err := load.DeriveViews(ctx, linkindex.LoadCursor(cursor))
		response = api.DerivationResponse{PageCount: pageCount, NextCursor: (*api.LoadCursor)(next)}
		return err
	})
	return response, err
}

// isFirstLoadPartition reports whether incoming is of the partition that begins and completes a load.
func isFirstLoadPartition(incoming *request) bool {
	partition, err := incoming.getPartition()
	return err == nil && partition.Index == 0
}
