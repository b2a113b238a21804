package linkindex

import "context"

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
