package concurrency

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The cells collide in every table, also across its end, and one of them is zero.
func TestCellTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var cells []cellHash
	for index := range cellHash(60) {
		cells = append(cells, index/6<<32+index%6-3)
	}
	for range 50 {
		table, expected := cellTable[int]{}, map[cellHash]int{}
		for step := 1; step < 200; step++ {
			selected := []cellHash{cells[random.IntN(len(cells))], cells[random.IntN(len(cells))]}
			if random.IntN(2) == 0 {
				table.set(selected, step)
				expected[selected[0]], expected[selected[1]] = step, step
			} else {
				table.remove(selected)
				delete(expected, selected[0])
				delete(expected, selected[1])
			}
			require.Len(t, expected, table.count)
			for _, cell := range cells {
				if table.get(cell) != expected[cell] {
					t.Fatalf("cell %x has the value %d, expected %d", cell, table.get(cell), expected[cell])
				}
			}
		}
	}
}
