package linkindex

import (
	"context"

	"github.com/cutwater/cutwater/linkindex/internal/verify"
)

type (
	// Report is the result of Verify. The index is correct if its Differences is empty.
	Report = verify.Report
	// RepairReport is the result of Repair: the corrections, and the Report after the last one.
	RepairReport = verify.RepairReport
	// Difference is one Row of a View whose Actual value is not the Expected one.
	Difference = verify.Difference
	// RowCounts holds the numbers of stored rows.
	RowCounts = verify.RowCounts
	// Verification is a run of Verify that can be interrupted, and continued by another process.
	Verification = verify.Verification
	// VerificationProgress describes an unfinished verification.
	VerificationProgress = verify.VerificationProgress

	// TotalsChecker detects missing ranges in a copy of one snapshot's rows, such as a backup.
	TotalsChecker = verify.TotalsChecker
	// RangeCounter counts one range of rows for a TotalsChecker.
	RangeCounter = verify.RangeCounter
	// Totals is the part of a TotalsChecker that adds up between processes.
	Totals = verify.Totals
)

// The values of Difference.View.
const (
	ViewPages              = verify.ViewPages
	ViewInlinks            = verify.ViewInlinks
	ViewInlinkCounts       = verify.ViewInlinkCounts
	ViewClusterMembers     = verify.ViewClusterMembers
	ViewClusterSizes       = verify.ViewClusterSizes
	ViewDomains            = verify.ViewDomains
	ViewRedirects          = verify.ViewRedirects
	ViewNotModifiedRecords = verify.ViewNotModifiedRecords
	ViewHiddenLinks        = verify.ViewHiddenLinks
	ViewRankingRows        = verify.ViewRankingRows
)

// MaxDifferences bounds Report.Differences.
const MaxDifferences = verify.MaxDifferences

// ErrInvalidCheckpoint reports a checkpoint that Verification.EncodeCheckpoint did not return.
var ErrInvalidCheckpoint = verify.ErrInvalidCheckpoint

// Verify recomputes all views from the indexed page versions at one pinned
// snapshot and compares them with the stored views. It also reports each page
// that has an unindexed source version at or below the watermark. It works under
// load. The stores do the work for each row, and its memory does not grow with the data.
func (x *Index) Verify(ctx context.Context) (*Report, error) {
	return x.verifier.Verify(ctx)
}

// BeginVerification pins a new snapshot until Close.
func (x *Index) BeginVerification(ctx context.Context) (*Verification, error) {
	return x.verifier.BeginVerification(ctx)
}

// ResumeVerification continues from a result of EncodeCheckpoint. It fails with
// client.ErrSnapshotTooOld if the snapshot is no longer readable, or of another index.
func (x *Index) ResumeVerification(ctx context.Context, checkpoint []byte) (*Verification, error) {
	return x.verifier.ResumeVerification(ctx, checkpoint)
}

// Repair corrects every difference that Verify finds, and verifies again. It works
// under load, and any number of calls may run at once or be interrupted. Its memory does
// not grow with the data; the rows to compare go to temporary files.
//
// A page's source version is the authority, and is replaced by the indexed version only
// if it cannot be decoded. A page with no version that can be decoded is deleted.
func (x *Index) Repair(ctx context.Context) (*RepairReport, error) {
	return x.verifier.Repair(ctx)
}
