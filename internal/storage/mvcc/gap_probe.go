package mvcc

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	// deletionsPerSample is about how many deleted cells a scan still steps over before it
	// reaches a gap that a probe has found, which takes about a millisecond.
	deletionsPerSample = 8192
	// maxSampleCount bounds the samples of a replica, which only a leader takes. Any sample
	// of a span leads to all of it from the start of its group or of a known gap.
	maxSampleCount = 64
)

// DeletionSample is a row in which a commit has deleted a cell.
type DeletionSample struct {
	row       []byte
	timestamp uint64
}

// sampleDeletion is called for the key of each deletion. Only rows with a separator are
// sampled: their group bounds a probe, which could otherwise run through a table of counters.
func (w *Writer) sampleDeletion(release *Release, key dataKey) {
	if w.unsampledDeletionCount++; w.unsampledDeletionCount >= deletionsPerSample && len(w.versions.escapeOffsets) > 0 {
		release.Deletions, w.unsampledDeletionCount = append(release.Deletions, DeletionSample{DecodeRow(key), key.getTimestamp()}), 0
	}
}

// AddSamples notes deletions for Probe.
func (g *Gaps) AddSamples(samples []DeletionSample) {
	if len(samples) == 0 {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.samples = append(g.samples, samples...)
	g.samples = g.samples[max(len(g.samples)-maxSampleCount, 0):]
}

// HasWork reports whether there are samples for Probe, or gaps for TakeUnsaved.
func (g *Gaps) HasWork() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.samples) > 0 || g.unsavedStepCount >= minSavedStepCount
}

// PageScanner reads one page of the cells of all columns in the rows [start, end), with
// ScanOptions.Gaps. stopRow is the row of the first cell if hasCell is set, and otherwise
// where to continue, or nil at the end.
type PageScanner func(start, end []byte) (stopRow []byte, hasCell bool, err error)

// Probe scans the deleted cells around the samples up to timestamp, so that their gaps are
// known before a client's scan needs them. A sample among existing cells costs two seeks.
func (g *Gaps) Probe(timestamp uint64, scanPage PageScanner) error {
	// scannedTo is the row at which the last scan has stopped.
	var scannedTo []byte
	for _, row := range g.takeSampledRows(timestamp) {
		groupStart := row[:findEscapedByte(row)+1]
		groupEnd := bytes.Clone(groupStart)
		groupEnd[len(groupEnd)-1]++
		for _, start := range g.listProbeStarts(groupStart, row) {
			for hasCell := bytes.Compare(start, scannedTo) < 0; !hasCell && start != nil; {
				var err error
				if start, hasCell, err = scanPage(start, groupEnd); err != nil {
					return err
				}
				if scannedTo = start; start == nil {
					scannedTo = groupEnd
				}
			}
		}
	}
	return nil
}

// takeSampledRows removes the samples up to timestamp, and returns their rows in order.
func (g *Gaps) takeSampledRows(timestamp uint64) (rows [][]byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	slices.SortFunc(g.samples, func(first, second DeletionSample) int { return cmp.Compare(first.timestamp, second.timestamp) })
	for ; len(g.samples) > 0 && g.samples[0].timestamp <= timestamp; g.samples = g.samples[1:] {
		rows = append(rows, g.samples[0].row)
	}
	slices.SortFunc(rows, bytes.Compare)
	return rows
}

// listProbeStarts returns, in order, the start of a group, a sampled row in it, and the start
// of each of its gaps. Deletions arrive out of order, so the cells between two gaps may have
// gone without a sample, and a scan from the first then joins them.
func (g *Gaps) listProbeStarts(groupStart, row []byte) [][]byte {
	starts := [][]byte{groupStart, row}
	for _, candidate := range g.listAll() {
		if start := DecodeRow(candidate.lower); candidate.selector == allCellsSelector && bytes.HasPrefix(start, groupStart) {
			starts = append(starts, start)
		}
	}
	slices.SortFunc(starts, bytes.Compare)
	return starts
}
