package export

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// Each segment is a Parquet file. A reader finds the row groups of a file only through the offsets in its
// last footer, so the segments form one file once a footer follows them that lists the row groups of all.

const (
	// A file ends with its footer, the length of that in four bytes, and parquetMagic.
	parquetMagic = "PAR1"
	trailerBytes = 4 + len(parquetMagic)
	// maxFooterBytes is many times the footer of a segment.
	maxFooterBytes = 16 << 20
)

// segmentFooter is the encoded format.FileMetaData of the segment that starts at Offset.
type segmentFooter struct {
	Offset   int64
	Metadata []byte
}

// cutFooter returns the footer of the file that ends with tail.
func cutFooter(tail []byte) ([]byte, error) {
	if end := len(tail) - trailerBytes; end >= 0 && bytes.HasSuffix(tail, []byte(parquetMagic)) {
		if length := int(binary.LittleEndian.Uint32(tail[end:])); length <= end {
			return bytes.Clone(tail[end-length : end]), nil
		}
	}
	return nil, fmt.Errorf("the last %d bytes of a Parquet segment do not have its footer", len(tail))
}

// joinFooters returns what must follow the segments of footers.
func joinFooters(footers []segmentFooter) ([]byte, error) {
	var joined format.FileMetaData
	for _, footer := range footers {
		var metadata format.FileMetaData
		if err := thrift.Unmarshal(new(thrift.CompactProtocol), footer.Metadata, &metadata); err != nil {
			return nil, fmt.Errorf("decode the footer of the Parquet segment at offset %d: %w", footer.Offset, err)
		}
		for index := range metadata.RowGroups {
			moveRowGroup(&metadata.RowGroups[index], footer.Offset, len(joined.RowGroups)+index)
		}
		metadata.NumRows += joined.NumRows
		metadata.RowGroups = append(joined.RowGroups, metadata.RowGroups...)
		joined = metadata
	}
	if len(joined.RowGroups) > parquet.MaxRowGroups {
		return nil, fmt.Errorf("the Parquet file has %d row groups, and the limit is %d; export it in several files "+
			"with --partition I/N", len(joined.RowGroups), parquet.MaxRowGroups)
	}
	encoded, err := thrift.Marshal(new(thrift.CompactProtocol), &joined)
	return append(binary.LittleEndian.AppendUint32(encoded, uint32(len(encoded))), parquetMagic...), err
}

// moveRowGroup adds offset to the positions of rowGroup. It omits the optional page indexes, whose own
// positions are in the file and cannot be changed.
func moveRowGroup(rowGroup *format.RowGroup, offset int64, ordinal int) {
	positions := []*int64{&rowGroup.FileOffset}
	for index := range rowGroup.Columns {
		column := &rowGroup.Columns[index]
		column.OffsetIndexOffset, column.OffsetIndexLength, column.ColumnIndexOffset, column.ColumnIndexLength = 0, 0, 0, 0
		positions = append(positions, &column.FileOffset,
			&column.MetaData.DataPageOffset, &column.MetaData.DictionaryPageOffset, &column.MetaData.BloomFilterOffset)
	}
	for _, position := range positions {
		// Zero stands for an absent position, since a file starts with parquetMagic.
		if *position != 0 {
			*position += offset
		}
	}
	rowGroup.Ordinal = int16(ordinal)
}
