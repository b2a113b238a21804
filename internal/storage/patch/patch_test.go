package patch

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func generateBytes(random *rand.Rand, length, alphabetSize int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.IntN(alphabetSize))
	}
	return data
}

// editValue replaces editCount ranges of up to 40 bytes by up to 40 others.
func editValue(random *rand.Rand, base []byte, editCount int) []byte {
	value := slices.Clone(base)
	for range editCount {
		start := random.IntN(len(value) + 1)
		value = slices.Replace(value, start, min(start+random.IntN(41), len(value)), generateBytes(random, random.IntN(41), 256)...)
	}
	return value
}

func TestPatchRebuildsValueAndHasTheSizeOfItsEdits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		editCount, alphabetSize := random.IntN(6), []int{1, 2, 256, 256}[random.IntN(4)]
		base := generateBytes(random, random.IntN(1<<random.IntN(15)), alphabetSize)
		value := editValue(random, base, editCount)
		encoded, isUseful := Append([]byte("prefix"), base, value)
		if maxLength := 20 + 70*editCount; alphabetSize == 256 && len(value) >= max(2*maxLength, minValueBytes) {
			require.True(t, isUseful)
			require.LessOrEqual(t, len(encoded), maxLength)
		}
		if isUseful {
			encoded, hasPrefix := bytes.CutPrefix(encoded, []byte("prefix"))
			require.True(t, hasPrefix)
			require.LessOrEqual(t, len(encoded), len(value)/2)
			rebuilt, err := Apply([]byte("buffer"), base, encoded)
			require.NoError(t, err)
			require.Equal(t, value, rebuilt)
		}
	}
}

func TestPatchFormat(t *testing.T) {
	base := generateBytes(rand.New(rand.NewPCG(1, 2)), 200, 'a')
	encoded, isUseful := Append(nil, base, slices.Concat([]byte("new"), base[3:100], base[130:], []byte("end")))
	require.True(t, isUseful)
	require.Equal(t, "\xad\x01"+"\x28\x75\x2f\x65"+"\x03new\x61\x03"+"\x00\x46\x82\x01"+"\x03end", string(encoded))
}

func TestValuesWithoutUsefulPatch(t *testing.T) {
	data := generateBytes(rand.New(rand.NewPCG(1, 2)), MaxValueBytes+1, 256)
	for name, pair := range map[string][2][]byte{
		"unrelated":   {data[:1000], data[1000:2000]},
		"small":       {data[:minValueBytes-1], data[:minValueBytes-1]},
		"large":       {data, data},
		"larger base": {data[:2001], data[:1000]},
	} {
		_, isUseful := Append(nil, pair[0], pair[1])
		require.False(t, isUseful, name)
	}
}

func TestApplyRejectsOtherBaseAndTruncatedPatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	base := generateBytes(random, 1000, 256)
	encoded, isUseful := Append(nil, base, editValue(random, base, 3))
	require.True(t, isUseful)
	for _, otherBase := range [][]byte{nil, base[:500], generateBytes(random, 1000, 256)} {
		_, err := Apply(nil, otherBase, encoded)
		require.ErrorIs(t, err, ErrInvalid)
	}
	for length := range encoded {
		_, err := Apply(nil, base, encoded[:length])
		require.ErrorIs(t, err, ErrInvalid, "length %d", length)
	}
}

// FuzzPatch takes data both as a value to encode and as a patch to decode.
func FuzzPatch(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	seedBase := generateBytes(random, 400, 256)
	seedValue := editValue(random, seedBase, 2)
	seedPatch, _ := Append(nil, seedBase, seedValue)
	f.Add(seedBase, seedValue)
	f.Add(seedBase, seedPatch)
	f.Fuzz(func(t *testing.T, base, data []byte) {
		if value, err := Apply(nil, base, data); err != nil {
			require.ErrorIs(t, err, ErrInvalid)
		} else {
			require.LessOrEqual(t, len(value), MaxValueBytes)
		}
		if encoded, isUseful := Append(nil, base, data); isUseful {
			value, err := Apply(nil, base, encoded)
			require.NoError(t, err)
			require.Equal(t, data, value)
		}
	})
}

func BenchmarkPatch(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	base := generateBytes(random, 2500, 26)
	value := editValue(random, base, 12)
	encoded, _ := Append(nil, base, value)
	b.Run("Append", func(b *testing.B) {
		for b.Loop() {
			encoded, _ = Append(encoded[:0], base, value)
		}
	})
	b.Run("Apply", func(b *testing.B) {
		var rebuilt []byte
		for b.Loop() {
			rebuilt, _ = Apply(rebuilt, base, encoded)
		}
	})
}

func TestSimilarCellsBecomePatchesOfTheFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	first := generateBytes(random, 1000, 256)
	values := [][]byte{first, editValue(random, first, 2), nil, generateBytes(random, 1000, 256), first}
	var cells []*pb.Cell
	for _, value := range values {
		cells = append(cells, &pb.Cell{Value: value})
	}
	EncodeCells(cells)
	for index, cell := range cells {
		require.Equal(t, index == 1 || index == 4, cell.IsPatch)
		require.Equal(t, cell.IsPatch, len(cell.Value) < len(values[index]))
	}
	require.ErrorIs(t, DecodeCells([]*pb.Cell{cells[3], cells[1]}), ErrInvalid)
	require.NoError(t, DecodeCells(cells))
	for index, cell := range cells {
		require.Equal(t, values[index], cell.Value)
	}
}
