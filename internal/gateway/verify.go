package gateway

import (
	"context"
	"encoding/base64"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

// verifyStepDuration is the work that a failure can lose. The stores are partly idle at
// the end of each step, until the longest queue of scans is empty.
const verifyStepDuration = 10 * time.Second

func (s *service) handleVerify(ctx context.Context, incoming *request) (any, error) {
	return s.runVerification(ctx, incoming, func(ctx context.Context) (*linkindex.RepairReport, error) {
		report, err := s.index.Verify(ctx)
		return &linkindex.RepairReport{Report: report}, err
	})
}

func (s *service) handleRepair(ctx context.Context, incoming *request) (any, error) {
	return s.runVerification(ctx, incoming, s.index.Repair)
}

func (s *service) handleVerifyStep(ctx context.Context, incoming *request) (any, error) {
	body, err := readBackupBody(incoming)
	if err != nil {
		return nil, err
	}
	checkpoint, err := base64.StdEncoding.AppendDecode(nil, body)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", linkindex.ErrInvalidCheckpoint, err)
	}
	var response api.VerifyStepResponse
	response.Result, err = s.runVerification(ctx, incoming, func(ctx context.Context) (*linkindex.RepairReport, error) {
		report, err := s.runVerifyStep(ctx, checkpoint, &response)
		return &linkindex.RepairReport{Report: report}, err
	})
	return response, err
}

// runVerifyStep returns the report, or else sets the checkpoint of response.
func (s *service) runVerifyStep(ctx context.Context, checkpoint []byte, response *api.VerifyStepResponse) (report *linkindex.Report, err error) {
	var verification *linkindex.Verification
	if len(checkpoint) == 0 {
		verification, err = s.index.BeginVerification(ctx)
	} else {
		verification, err = s.index.ResumeVerification(ctx, checkpoint)
	}
	if err != nil {
		return nil, err
	}
	defer s.releaseAfter(pinOverlap, verification.Close)
	report, err = verification.RunUntil(ctx, time.Now().Add(verifyStepDuration))
	progress := verification.GetProgress()
	response.Pass, response.Fraction, response.RowCounts = progress.Pass, progress.Fraction, api.RowCounts(progress.RowCounts)
	if report == nil {
		s.cursorPins.extendJobPin(progress.Snapshot)
	}
	if report == nil && err == nil {
		checkpoint, err = verification.EncodeCheckpoint()
		response.Checkpoint = base64.StdEncoding.EncodeToString(checkpoint)
	}
	return report, err
}

// runVerification returns nil if verify has no Report yet.
func (s *service) runVerification(ctx context.Context, incoming *request, verify func(context.Context) (*linkindex.RepairReport, error)) (*api.VerifyResponse, error) {
	compareReplicas, err := incoming.getBool("replicas")
	if err != nil {
		return nil, err
	}
	report, err := verify(ctx)
	if err != nil || report.Report == nil {
		return nil, err
	}
	if report.RepairedCount > 0 {
		s.logger.Warn("repaired the index", "row_count", report.RepairedCount)
	}
	response := &api.VerifyResponse{
		Processed:            report.Processed,
		RowCounts:            api.RowCounts(report.RowCounts),
		PendingPages:         report.PendingPages,
		Differences:          convertDifferences(report.Differences),
		DifferencesTruncated: report.IsTruncated,
		RepairedCount:        report.RepairedCount,
		Repaired:             convertDifferences(report.Repaired),
	}
	if compareReplicas {
		if response.ReplicaMismatches, err = s.cluster.CompareReplicas(ctx); err != nil {
			return nil, fmt.Errorf("compare replicas: %w", err)
		}
	}
	response.OK = len(response.Differences) == 0 && len(response.ReplicaMismatches) == 0
	response.Snapshot = s.describeSnapshot(report.Snapshot)
	return response, nil
}

func convertDifferences(differences []linkindex.Difference) []api.Difference {
	converted := make([]api.Difference, len(differences))
	for index, difference := range differences {
		converted[index] = api.Difference(difference)
	}
	return converted
}
