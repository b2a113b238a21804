package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	maxInputIDBytes = 128
	// derivationMemoryBytes covers the write buffer of one batch, and its encoding.
	derivationMemoryBytes = 24 << 20
)

func (s *service) openInitialLoad(incoming *request) (linkindex.InitialLoad, error) {
	partition, err := incoming.getPartition()
	return s.index.NewInitialLoad(partition), err
}

// convertLoadError names the operation that was refused.
func convertLoadError(err error) error {
	if errors.Is(err, admin.ErrRestoreRefused) {
		return newError(api.CodeRestoreRefused, "%s", strings.Replace(err.Error(), admin.ErrRestoreRefused.Error(), "initial load is refused", 1))
	}
	return err
}

// waitForMemory is reserveMemory for a request that waits instead of failing.
func (s *service) waitForMemory(ctx context.Context, byteCount int64) (release func(), _ error) {
	byteCount = min(byteCount, s.limits.maxReservedBytes)
	waitContext, cancel := context.WithTimeout(ctx, bulkWaitTimeout)
	defer cancel()
	if s.readMemory.Acquire(waitContext, byteCount) != nil {
		return nil, newError(api.CodeOverloaded, "gateway could not reserve %d bytes of its --memory within %s: earlier requests are not committed yet", byteCount, bulkWaitTimeout)
	}
	return func() { s.readMemory.Release(byteCount) }, nil
}

func (s *service) handleAdvanceLoad(ctx context.Context, incoming *request) (any, error) {
	load, err := s.openInitialLoad(incoming)
	if err != nil {
		return nil, err
	}
	inputID := incoming.parameters.Get("input_id")
	if len(inputID) > maxInputIDBytes {
		return nil, newInvalidRequestError("parameter input_id has %d bytes; the limit is %d", len(inputID), maxInputIDBytes)
	}
	status, err := load.Advance(ctx, inputID)
	if err != nil {
		return nil, convertLoadError(err)
	}
	response := api.LoadStatus{Stage: string(status.Stage), InputID: status.InputID, AwaitedPartitions: status.AwaitedPartitions, RangeCount: status.RangeCount}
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

func (s *service) handleLoadPages(ctx context.Context, incoming *request) (any, error) {
	partition, err := incoming.getPartition()
	if err != nil {
		return nil, err
	}
	load := s.index.NewInitialLoad(partition)
	// The versions, their write buffer and its encoding each take about half of the lines.
	memoryBytes := int64(3 * maxPageBatchBytes)
	if incoming.ContentLength >= 0 {
		memoryBytes = min(memoryBytes, 2*incoming.ContentLength)
	}
	release, err := s.waitForMemory(ctx, memoryBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	return s.ingestWithCheckpoint(ctx, incoming, func(ctx context.Context, incoming *request) (*api.IngestResponse, error) {
		response, err := s.readPageBatches(ctx, incoming, func(ctx context.Context, versions []linkindex.Version) error {
			return s.loadBatcher.importVersions(ctx, partition.GetCount(), versions, load.ImportPages)
		})
		return response, convertLoadError(err)
	})
}

func (s *service) handleDeriveViews(ctx context.Context, incoming *request) (any, error) {
	load, err := s.openInitialLoad(incoming)
	if err != nil {
		return nil, err
	}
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
	timeline := s.cluster.GetTimeline()
	next, pageCount, err := load.DeriveViews(ctx, linkindex.LoadCursor(cursor))
	if err != nil && s.cluster.GetTimeline() != timeline {
		return nil, newTimelineChangeError()
	}
	return api.DerivationResponse{PageCount: pageCount, NextCursor: (*api.LoadCursor)(next)}, convertLoadError(err)
}
