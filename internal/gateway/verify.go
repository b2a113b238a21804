package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// verifyStepDuration is the work that a failure can lose. The stores are partly idle at
// the end of each step, until the longest queue of scans is empty.
const verifyStepDuration = 10 * time.Second

// verifyTokenSeparator is between the state and the snapshot's token in the checkpoint of a verification.
const verifyTokenSeparator = ":"

func (s *jobService) handleVerify(ctx context.Context, incoming *request) (any, error) {
	return s.runVerification(ctx, incoming, func(ctx context.Context) (*linkindex.RepairReport, error) {
		report, err := s.index.Verify(ctx)
		return &linkindex.RepairReport{Report: report}, err
	})
}

func (s *jobService) handleRepair(ctx context.Context, incoming *request) (any, error) {
	return s.runVerification(ctx, incoming, s.index.Repair)
}

func (s *jobService) handleVerifyStep(ctx context.Context, incoming *request) (any, error) {
	body, err := readBackupBody(incoming)
	if err != nil {
		return nil, err
	}
	var response api.VerifyStepResponse
	response.Result, err = s.runVerification(ctx, incoming, func(ctx context.Context) (*linkindex.RepairReport, error) {
		report, err := s.runVerifyStep(ctx, incoming, string(body), &response)
		return &linkindex.RepairReport{Report: report}, err
	})
	return response, err
}

func (s *jobService) openVerification(
	ctx context.Context, incoming *request, checkpoint string,
) (*linkindex.Verification, error) {
	if checkpoint = strings.TrimSpace(checkpoint); checkpoint == "" {
		return s.index.BeginVerification(ctx)
	}
	stateText, tokenText, _ := strings.Cut(checkpoint, verifyTokenSeparator)
	state, stateErr := base64.StdEncoding.DecodeString(stateText)
	token, tokenErr := client.ParseToken(cmp.Or(tokenText, "0"))
	if err := cmp.Or(stateErr, tokenErr); err != nil {
		return nil, fmt.Errorf("%w: %w", linkindex.ErrInvalidCheckpoint, err)
	}
	const advice = "start a new verification"
	if err := incoming.acceptToken(token, "the checkpoint", advice); err != nil {
		return nil, err
	}
	verification, err := s.index.ResumeVerification(ctx, state)
	if err == nil && token.IsZero() {
		verification.Close()
		return nil, newError(api.CodeSnapshotTooOld, "the checkpoint is of an earlier release, and names no timeline; %s", advice)
	}
	return verification, err
}

// runVerifyStep returns the report, or else sets the checkpoint of response.
func (s *jobService) runVerifyStep(
	ctx context.Context, incoming *request, checkpoint string, response *api.VerifyStepResponse,
) (report *linkindex.Report, err error) {
	timeline := s.cluster.GetTimeline()
	verification, err := s.openVerification(ctx, incoming, checkpoint)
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
		var state []byte
		state, err = verification.EncodeCheckpoint()
		response.Checkpoint = base64.StdEncoding.EncodeToString(state) + verifyTokenSeparator + timeline.NewToken(progress.Snapshot).String()
	}
	return report, err
}

// runVerification returns nil if verify has no Report yet.
func (s *jobService) runVerification(
	ctx context.Context, incoming *request, verify func(context.Context) (*linkindex.RepairReport, error),
) (*api.VerifyResponse, error) {
	compareReplicas, err := incoming.getBool("replicas")
	if err != nil {
		return nil, err
	}
	timeline := s.cluster.GetTimeline()
	report, err := verify(ctx)
	if err == nil {
		err = s.checkTimelineUnchanged(ctx, timeline)
	}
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
		if response.ReplicaMismatches, err = admin.New(s.cluster).CompareReplicas(ctx); err != nil {
			return nil, fmt.Errorf("compare replicas: %w", err)
		}
	}
	response.OK = len(response.Differences) == 0 && len(response.ReplicaMismatches) == 0
	response.Snapshot = s.describeSnapshot(timeline.NewToken(report.Snapshot))
	return response, nil
}

func convertDifferences(differences []linkindex.Difference) []api.Difference {
	converted := make([]api.Difference, len(differences))
	for index, difference := range differences {
		converted[index] = api.Difference(difference)
	}
	return converted
}
