package storage

import (
	"slices"

	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
)

// After a split, two shards share files. If one of them leaves a follower's store, the other's leader
// sees no garbage in those files. So the follower trims them: it copies the sections that the shard
// uses. The copy keeps the ID of the file.

// maxTrimmedShare is the share of a file that its trimming may keep.
const maxTrimmedShare = 0.75

// findTrimmableFile returns a file of partitions, or nil.
func (s *Shard) findTrimmableFile(partitions lsm.Partitions) *table.File {
	span := s.getStoredSpan()
	for _, partition := range partitions {
		for _, run := range partition.Runs {
			if run.GetFileLiveShare() <= maxTrimmedShare && run.File.GetSectionShare(span) <= maxTrimmedShare {
				return run.File
			}
		}
	}
	return nil
}

// trimFile trims at most one file, and reports whether it has found one.
func (s *Shard) trimFile() (hasFound bool, err error) {
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	ctx, view := planJob(s, func(compaction.Collector) *lsm.View { return s.Tree.OpenFlushedView() })
	defer view.Close()
	original := s.findTrimmableFile(view.Partitions)
	if original == nil {
		return false, nil
	}
	runs := slices.DeleteFunc(view.Partitions.ListRuns(), func(run *table.Run) bool { return run.File != original })
	trimmed, err := original.CopySections(ctx, runs.DescribeUsedSections()[0].Content, table.WritePolicy{Priority: diskspace.Background, IsThrottled: true})
	if err != nil {
		return true, err
	}
	defer trimmed.Release()
	return true, s.installRuns(ctx, nil, func(commit lsm.Commit) error {
		return s.Tree.Install(s.Tree.GetPartitions().MoveRuns(runs, trimmed), nil, commit)
	})
}
