package storage

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/proto/pb"
)

// EncodeRuns returns the form in which the catalog and messages hold partitions.
func EncodeRuns(manifest lsm.Manifest) *pb.RunList {
	list := &pb.RunList{}
	for _, file := range manifest.Files {
		list.Files = append(list.Files, EncodeFile(file))
	}
	var lower, upper []byte
	for _, partition := range manifest.Partitions {
		for index, run := range partition.Runs {
			total, uncollected := run.Summary.Total, run.Summary.Uncollected
			stored := &pb.Run{
				FileNumber: run.FileNumber, KeyCount: total.KeyCount, ByteCount: total.ByteCount,
				UncollectedKeyCount: uncollected.KeyCount, UncollectedByteCount: uncollected.ByteCount, Digest: uint64(run.Digest),
			}
			if index == 0 {
				stored.PartitionLower, stored.Estimate = partition.Lower, encodeEstimate(partition.Estimate)
			}
			if !bytes.Equal(run.Lower, lower) || !bytes.Equal(run.Upper, upper) {
				lower, upper = run.Lower, run.Upper
				stored.Lower, stored.Upper = lower, upper
			}
			list.Runs = append(list.Runs, stored)
		}
	}
	return list
}

// DecodeRuns makes one partition of a list of format version 3, which names none.
func DecodeRuns(list *pb.RunList) lsm.Manifest {
	var files []table.FileDescriptor
	for _, file := range list.GetFiles() {
		files = append(files, DecodeFile(file))
	}
	var partitions []lsm.PartitionDescriptor
	var lower, upper []byte
	for _, run := range list.GetRuns() {
		if len(run.PartitionLower) > 0 || len(partitions) == 0 {
			partitions = append(partitions, lsm.PartitionDescriptor{Lower: run.PartitionLower, Estimate: decodeEstimate(run.Estimate)})
		}
		if len(run.Upper) > 0 {
			lower, upper = run.Lower, run.Upper
		}
		last := &partitions[len(partitions)-1]
		last.Runs = append(last.Runs, table.RunDescriptor{FileNumber: run.FileNumber, Lower: lower, Upper: upper, Digest: kv.Digest(run.Digest), Summary: kv.Summary{
			Total:       kv.Usage{KeyCount: run.KeyCount, ByteCount: run.ByteCount},
			Uncollected: kv.Usage{KeyCount: run.UncollectedKeyCount, ByteCount: run.UncollectedByteCount},
		}})
	}
	return lsm.Manifest{Partitions: partitions, Files: files}
}

// EncodeFile is EncodeRuns for one file.
func EncodeFile(file table.FileDescriptor) *pb.RunFile {
	return &pb.RunFile{Number: file.Number, Id: file.ID[:], Sections: file.Sections, DiskBytes: file.DiskBytes}
}

// DecodeFile reverses EncodeFile.
func DecodeFile(encoded *pb.RunFile) table.FileDescriptor {
	file := table.FileDescriptor{Number: encoded.GetNumber(), Content: table.Content{Sections: encoded.GetSections()}, DiskBytes: encoded.GetDiskBytes()}
	copy(file.ID[:], encoded.GetId())
	return file
}

func encodeEstimate(e *lsm.GarbageEstimate) *pb.GarbageEstimate {
	if e == nil {
		return nil
	}
	return &pb.GarbageEstimate{
		Timestamp: e.Timestamp, ProgressKeyCount: e.Progress.KeyCount, ProgressByteCount: e.Progress.ByteCount,
		KeyShare: e.KeyShare, ByteShare: e.ByteShare, DiskShare: e.DiskShare,
	}
}

func decodeEstimate(e *pb.GarbageEstimate) *lsm.GarbageEstimate {
	if e == nil {
		return nil
	}
	return &lsm.GarbageEstimate{
		Timestamp: e.Timestamp, Progress: kv.Usage{KeyCount: e.ProgressKeyCount, ByteCount: e.ProgressByteCount},
		KeyShare: e.KeyShare, ByteShare: e.ByteShare, DiskShare: e.DiskShare,
	}
}
