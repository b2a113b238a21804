package placement

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// workload gives each row of a key space a load and a size.
type workload struct {
	rows [][]byte
	// popularities and sizes are skewed, like the sizes of domains.
	popularities, sizes []float64
	// tableCosts has the true CPU cost of one unit of each table's load.
	tableCosts tableWeights
	// loadSums[i] and byteSums[i] are the totals of the rows before rows[i].
	loadSums, byteSums []float64
}

// tableWeights has a weight for each table of a link index: cluster members, cluster
// sizes, domains, links and pages.
type tableWeights [5]float64

var (
	firstLoadWeights   = tableWeights{1, 1, 2, 82, 14}
	steadyCrawlWeights = tableWeights{4, 4, 6, 36, 50}
	byteWeights        = tableWeights{1, 1, 0.1, 48, 50}
	maxRow             = []byte{0xff}
)

func newWorkload(random *rand.Rand, rowsPerTable int) *workload {
	w := &workload{tableCosts: tableWeights{1, 1, 1, 1, 1}}
	for table := range len(tableWeights{}) {
		for row := range rowsPerTable {
			w.rows = append(w.rows, binary.BigEndian.AppendUint32(fmt.Appendf(nil, "t%d:", table), uint32(len(w.rows))))
			w.popularities = append(w.popularities, math.Exp(random.NormFloat64()+2*math.Sin(9*float64(row)/float64(rowsPerTable))))
			w.sizes = append(w.sizes, math.Pow(w.popularities[len(w.sizes)], 0.7))
		}
	}
	w.loadSums, w.byteSums = make([]float64, len(w.rows)+1), make([]float64, len(w.rows)+1)
	return w
}

// computeSums divides total among the tables by weights, and within each by rowWeights.
func (w *workload) computeSums(total float64, weights tableWeights, rowWeights []float64) []float64 {
	sums, weightSum := []float64{0}, 0.0
	for _, weight := range weights {
		weightSum += weight
	}
	for table, popularities := range slices.Collect(slices.Chunk(rowWeights, len(w.rows)/len(weights))) {
		var tableSum float64
		for _, popularity := range popularities {
			tableSum += popularity
		}
		for _, popularity := range popularities {
			sums = append(sums, sums[len(sums)-1]+total*weights[table]/weightSum*popularity/tableSum)
		}
	}
	return sums
}

func (w *workload) setLoad(total float64, weights tableWeights) {
	w.loadSums = w.computeSums(total, weights, w.popularities)
}

func (w *workload) setBytes(total float64) { w.byteSums = w.computeSums(total, byteWeights, w.sizes) }

// addLoad adds load to the rowCount rows from the index first on.
func (w *workload) addLoad(load float64, first, rowCount int) {
	for i := first + 1; i < len(w.loadSums); i++ {
		w.loadSums[i] += load * float64(min(i-first, rowCount)) / float64(rowCount)
	}
}

func (w *workload) findRows(shard *Shard) (low, high int) {
	return w.findRow(shard.Start), w.findRow(shard.End)
}

// findRow reads the index from the row, which is faster than a search.
func (w *workload) findRow(row []byte) int {
	if len(row) <= 1 {
		return len(row) * len(w.rows)
	}
	return int(binary.BigEndian.Uint32(row[len(row)-4:]))
}

// sumCost returns the true cost of the rows [low, high) for their leader.
func (w *workload) sumCost(low, high int) (cost float64) {
	rowsPerTable := len(w.rows) / len(w.tableCosts)
	for table, tableCost := range w.tableCosts {
		if first, end := max(low, table*rowsPerTable), min(high, (table+1)*rowsPerTable); first < end {
			cost += tableCost * (w.loadSums[end] - w.loadSums[first])
		}
	}
	return cost
}

func (w *workload) measureShard(shard *Shard) {
	low, high := w.findRows(shard)
	shard.Load, shard.SizeBytes = w.loadSums[high]-w.loadSums[low], int64(w.byteSums[high]-w.byteSums[low])
	shard.DiskBytes = shard.SizeBytes
}

// sampleShard draws as many rows by load as a store does in four seconds, and at least 512.
func (w *workload) sampleShard(random *rand.Rand, shard *Shard, quantileCount int) (sample Sample) {
	low, high := w.findRows(shard)
	getRow := func(sums []float64, fraction float64) []byte {
		index, _ := slices.BinarySearch(sums[low+1:high], sums[low]+fraction*(sums[high]-sums[low]))
		return w.rows[low+index]
	}
	if shard.Load > 0 {
		fractions := make([]float64, min(max(512, int(shard.Load/8)), 16384))
		for i := range fractions {
			fractions[i] = random.Float64()
		}
		slices.Sort(fractions)
		for i, count := 0, min(quantileCount, len(fractions)); i < count; i++ {
			sample.LoadRows = append(sample.LoadRows, getRow(w.loadSums, fractions[i*len(fractions)/count]))
		}
	}
	for i := 0; i < quantileCount && shard.SizeBytes > 0; i++ {
		sample.ByteRows, sample.FileBytes = append(sample.ByteRows, getRow(w.byteSums, float64(i)/float64(quantileCount))), shard.SizeBytes
	}
	return sample
}
