package linkindex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/verify"
)

func (f *fixture) beginVerification() *Verification {
	verification, err := f.index.BeginVerification(f.t.Context())
	require.NoError(f.t, err)
	f.t.Cleanup(verification.Close)
	return verification
}

func TestVerificationResumesFromEveryCheckpointAtItsSnapshot(t *testing.T) {
	f := newIndexedFixture(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(schema.BuildCountKey(targetURL), 1) })
	expected := f.verifyIndex()
	require.Len(t, expected.Differences, 1)

	verification := f.beginVerification()
	f.writeCells(func(transaction client.ReadWriter) { transaction.Add(schema.BuildSizeKey("later"), 1) })
	require.NoError(t, f.index.cluster.Split(t.Context(), schema.PageTable, "com.b"))
	for stepCount := 0; ; stepCount++ {
		report, err := verification.RunUntil(t.Context(), time.Now())
		require.NoError(t, err)
		if report != nil {
			require.Greater(t, stepCount, 2*len(verify.VerifiedTables))
			require.Equal(t, expected.Differences, report.Differences)
			require.Equal(t, expected.RowCounts, report.RowCounts)
			return
		}
		checkpoint, err := verification.EncodeCheckpoint()
		require.NoError(t, err)
		_, err = f.index.ResumeVerification(t.Context(), checkpoint[:len(checkpoint)-1])
		require.ErrorIs(t, err, ErrInvalidCheckpoint)
		verification, err = f.index.ResumeVerification(t.Context(), checkpoint)
		require.NoError(t, err)
		t.Cleanup(verification.Close)
	}
}

// The index is empty, so the digests alone would agree.
func TestVerificationFailsUnlessRangesCoverEveryRowOnce(t *testing.T) {
	f := newFixture(t)
	for name, alterRanges := range map[string]func([]client.SizedRange) []client.SizedRange{
		"gap":     func(ranges []client.SizedRange) []client.SizedRange { return ranges[1:] },
		"overlap": func(ranges []client.SizedRange) []client.SizedRange { return slices.Concat(ranges, ranges[:1]) },
	} {
		verification := f.beginVerification()
		verification.State.PendingRanges = alterRanges(verification.State.PendingRanges)
		_, err := verification.RunUntil(t.Context(), time.Time{})
		require.ErrorContains(t, err, "exactly once", name)
	}
}
