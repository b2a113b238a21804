package synthetic

import "math/bits"

// purpose separates the random sequences of one page or site from each other.
// The values are part of the frozen output.
type purpose uint64

const (
	purposeVocabulary purpose = iota + 1
	purposeEpoch
	purposeDomainName
	purposeSite
	purposePath
	purposeTitle
	purposeLayout
	purposeWindow
	purposeTemplateLink
	purposeBodyLink
	purposeCluster
	purposeClusterHash
	purposeUniqueHash
)

// random is a SplitMix64 sequence. It uses integer arithmetic only, so it is the
// same on every platform and Go release.
type random uint64

// newRandom returns the sequence that seed, kind and keys identify.
func newRandom(seed uint64, kind purpose, keys ...int64) random {
	r := random(seed)
	r = random(r.drawBits() + uint64(kind))
	for _, key := range keys {
		r = random(r.drawBits() + uint64(key))
	}
	return random(r.drawBits())
}

// drawBits returns 64 uniform bits.
func (r *random) drawBits() uint64 {
	*r += 0x9e3779b97f4a7c15
	return mixBits(uint64(*r))
}

// drawBelow returns a uniform value in [0, limit).
func (r *random) drawBelow(limit int64) int64 {
	return int64(multiplyFraction(r.drawBits(), uint64(limit)))
}

// drawChance returns true with probability permille/1000.
func (r *random) drawChance(permille int64) bool {
	return r.drawBelow(1000) < permille
}

// drawZipf returns a rank in [0, limit) whose probability is proportional to
// (rank+1)^-0.9. For uniform u, u^10 has the density x^-0.9; rank k owns the
// interval [k+0.5, k+1.5), and values below 0.5 are drawn again.
func (r *random) drawZipf(limit int64) int64 {
	for {
		uniform := r.drawBits()
		square := multiplyFraction(uniform, uniform)
		fourth := multiplyFraction(square, square)
		tenth := multiplyFraction(multiplyFraction(fourth, fourth), square)
		if halves := multiplyFraction(tenth, uint64(2*limit+1)); halves > 0 {
			return int64(halves-1) / 2
		}
	}
}

// multiplyFraction returns value times fraction/2^64, rounded down.
func multiplyFraction(fraction, value uint64) uint64 {
	high, _ := bits.Mul64(fraction, value)
	return high
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// permuteIndex maps [0, limit) onto itself one-to-one, in an order chosen by
// key. It is a Feistel network with cycle walking.
func permuteIndex(index, limit int64, key uint64) int64 {
	halfWidth := (bits.Len64(uint64(limit)) + 1) / 2
	mask := uint64(1)<<halfWidth - 1
	for {
		left, right := uint64(index)>>halfWidth, uint64(index)&mask
		for round := range uint64(4) {
			left, right = right, left^mixBits(key+round<<56+right)&mask
		}
		if index = int64(left<<halfWidth | right); index < limit {
			return index
		}
	}
}
