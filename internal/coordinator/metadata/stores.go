package metadata

import (
	"fmt"

	"github.com/cutwater/cutwater/proto/pb"
)

// GetDirectory returns the list of stores.
func (s *State) GetDirectory() *pb.Directory {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored.Directory
}

// GetNewerDirectory returns nil unless the version of the directory exceeds knownVersion.
func (s *State) GetNewerDirectory(knownVersion uint64) *pb.Directory {
	if directory := s.GetDirectory(); directory.GetVersion() > knownVersion {
		return directory
	}
	return nil
}

// FindStore returns the one of stores with nodeID, or nil.
func FindStore(stores []*pb.StoreRecord, nodeID uint64) *pb.StoreRecord {
	for _, store := range stores {
		if store.NodeId == nodeID {
			return store
		}
	}
	return nil
}

// FormatNodeID returns the form in which commands print and accept an ID.
func FormatNodeID(nodeID uint64) string { return fmt.Sprintf("%016x", nodeID) }
