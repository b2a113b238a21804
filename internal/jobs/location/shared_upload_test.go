package location

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
	"github.com/cutwater/cutwater/test/knownbug"
)

// A resumed export continues the uploads of the interrupted one, which may only have been paused. Rows are
// in no defined order, so the two send different bytes for the same part.
func TestS3OneOfTwoWritersOfSharedUploadPublishes(t *testing.T) {
	s3test.Start(t)
	directory := openTestPrefix(t, "export")
	pausedSet, staged := beginFile(t, directory, "file")
	resumedSet, err := directory.OpenFileSet(t.Context())
	require.NoError(t, err)
	defer resumedSet.Close()
	appendPart := func(fileSet FileSet, staged Staged, pattern string) Staged {
		staged, err := fileSet.AppendFile(t.Context(), staged, strings.NewReader(strings.Repeat(pattern, minPartBytes/2)))
		require.NoError(t, err)
		return staged
	}
	// Each writer replaces one part of the other.
	paused := appendPart(pausedSet, staged, "ab")
	resumed := appendPart(resumedSet, appendPart(resumedSet, staged, "ba"), "ba")
	paused = appendPart(pausedSet, paused, "ab")

	pausedErr, resumedErr := publishFile(t, pausedSet, paused), publishFile(t, resumedSet, resumed)
	knownbug.ExpectFailure(t, "resume-beside-running-s3-export-fails-both", func(t require.TestingT) {
		require.True(t, pausedErr == nil || resumedErr == nil, "the errors are %v and %v", pausedErr, resumedErr)
	})
}
