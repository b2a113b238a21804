package patch

import (
	"github.com/cutwater/cutwater/proto/pb"
)

// EncodeCells replaces the values that resemble that of the first cell by patches of it.
func EncodeCells(cells []*pb.Cell) {
	for index := 1; index < len(cells); index++ {
		if cells[index].IsPatch {
			continue
		}
		if encoded, isUseful := Append(nil, cells[0].Value, cells[index].Value); isUseful {
			cells[index].Value, cells[index].IsPatch = encoded, true
		}
	}
}

// DecodeCells inverts EncodeCells.
func DecodeCells(cells []*pb.Cell) error {
	for _, cell := range cells {
		if cell.IsPatch {
			value, err := Apply(nil, cells[0].Value, cell.Value)
			if err != nil {
				return err
			}
			cell.Value, cell.IsPatch = value, false
		}
	}
	return nil
}
