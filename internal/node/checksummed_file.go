package node

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// The package comment describes these files.
const (
	StateFileName    = "STATE"
	BarriersFileName = "BARRIERS"
)

func appendChecksum(data []byte) []byte {
	hash := crc32.NewIEEE()
	hash.Write(data)
	return hash.Sum(data)
}

// WriteChecksummedFile is WriteFile for data followed by its CRC-32.
func (n *Node) WriteChecksummedFile(name string, data []byte) error {
	return n.WriteFile(name, appendChecksum(slices.Clip(data)))
}

// ReadChecksummedFile passes the content of a file, without its checksum, to decode.
func (n *Node) ReadChecksummedFile(name string, decode func([]byte) error) error {
	data, err := n.ReadFile(name)
	if err != nil {
		return err
	}
	encoded := slices.Clip(data[:max(len(data)-crc32.Size, 0)])
	if !slices.Equal(appendChecksum(encoded), data) {
		return fmt.Errorf("%s is corrupt: its checksum does not match", n.GetPath(name))
	}
	return decode(encoded)
}

// ReadBarriers returns those of a store, which are empty if it has no file.
func (n *Node) ReadBarriers() (*pb.Barriers, error) {
	barriers := &pb.Barriers{}
	err := n.ReadChecksummedFile(BarriersFileName, barriers.UnmarshalVT)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return barriers, nil
}
