package placement

import "slices"

// The dimensions are the quantities that are balanced between stores.
const (
	dimensionLoad = iota
	dimensionBytes
	// dimensionPins counts the shards of tables that were split in advance, so that those are
	// spread before they have load or bytes.
	dimensionPins
	// The further dimensions have the load of each group of tables. They decide which rows move,
	// but an imbalance in them alone is not corrected.
	dimensionFirstTable
	dimensionCount = dimensionFirstTable + maxTableGroupCount
)

// vector has a value for each dimension.
type vector [dimensionCount]float64

// addScaled returns v + factor × other.
func (v vector) addScaled(factor float64, other vector) vector {
	for dimension, value := range other {
		v[dimension] += factor * value
	}
	return v
}

// scaleByKind multiplies the dimensions of load by loadFactor, and the others by sizeFactor.
func (v vector) scaleByKind(loadFactor, sizeFactor float64) vector {
	scaled := vector{}.addScaled(loadFactor, v)
	scaled[dimensionBytes], scaled[dimensionPins] = sizeFactor*v[dimensionBytes], sizeFactor*v[dimensionPins]
	return scaled
}

// computeSum omits the dimensions of tables, which repeat the load.
func (v vector) computeSum() float64 { return v[dimensionLoad] + v[dimensionBytes] + v[dimensionPins] }

func (v vector) computeDotProduct(other vector) (product float64) {
	for dimension, value := range other {
		product += v[dimension] * value
	}
	return product
}

// computeSizeImbalance is computeImbalance without the load.
func (v vector) computeSizeImbalance() float64 { return v.scaleByKind(0, 1).computeImbalance() }

// computeImbalance takes a store's deviations in multiples of the tolerance. A deficit counts
// half, since it limits no throughput.
func (v vector) computeImbalance() float64 {
	return max(slices.Max(v[:dimensionFirstTable]), -slices.Min(v[:dimensionFirstTable])/2)
}
