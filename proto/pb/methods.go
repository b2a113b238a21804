// Package pb holds the wire and disk formats, generated from the .proto files
// in proto/cutwater, and the few methods that belong with them.
package pb

import (
	"bytes"
	"fmt"
	"strconv"
)

// NewFailure returns a Failure with a formatted message.
func NewFailure(code Failure_Code, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Error returns the message, so that a Failure is an error.
func (f *Failure) Error() string { return f.Message }

// ContainsRow reports whether the shard holds the row key.
func (d *ShardDescriptor) ContainsRow(row []byte) bool {
	return bytes.Compare(d.Start, row) <= 0 && bytes.Compare(row, d.End) < 0
}

// FormatRowKey returns a row key with its unprintable bytes escaped.
func FormatRowKey(rowKey []byte) string {
	quoted := strconv.QuoteToASCII(string(rowKey))
	return quoted[1 : len(quoted)-1]
}

// Supersedes reports whether d is newer than other, which it overlaps.
func (d *ShardDescriptor) Supersedes(other *ShardDescriptor) bool {
	if d.Id == other.Id && d.Epoch == other.Epoch {
		return d.Membership.Version > other.Membership.Version
	}
	return d.Epoch > other.Epoch
}

// NewMembership returns the first membership of a group, with a voter on each
// of the nodes.
func NewMembership(nodeIDs []uint64) *Membership {
	membership := &Membership{Version: 1, NextReplicaId: 1}
	for _, nodeID := range nodeIDs {
		membership.Members = append(membership.Members, &Member{ReplicaId: membership.NextReplicaId, NodeId: nodeID})
		membership.NextReplicaId++
	}
	return membership
}

// FindNode returns the member on the node, or nil.
func (m *Membership) FindNode(nodeID uint64) *Member {
	for _, member := range m.GetMembers() {
		if member.NodeId == nodeID {
			return member
		}
	}
	return nil
}

// FindReplica returns the member with the replica ID, or nil.
func (m *Membership) FindReplica(replicaID uint64) *Member {
	for _, member := range m.GetMembers() {
		if member.ReplicaId == replicaID {
			return member
		}
	}
	return nil
}

// MustMarshal encodes a message. Generated code fails only for missing
// required fields, which proto3 does not have.
func MustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}

// CompareAddress orders cells by row and then by column.
func (c *Cell) CompareAddress(other *Cell) int {
	if order := bytes.Compare(c.Row, other.Row); order != 0 {
		return order
	}
	return bytes.Compare(c.Column, other.Column)
}
