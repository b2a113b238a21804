package rpc

import (
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

// Release is the version of this source tree. It is a constant, so that every way of building gives
// the same one, with or without a Git tag. tools/dist.sh reads this line.
const Release = "v0.6.0"

// GetBuild describes the Cutwater module in this binary, which may be a user's program.
func GetBuild() *pb.Build {
	return &pb.Build{Release: Release, MaxClusterVersion: migration.MaxClusterVersion}
}
