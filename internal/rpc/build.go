package rpc

import (
	"cmp"
	"runtime/debug"
	"sync"

	"github.com/cutwater/cutwater/internal/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

const modulePath = "github.com/cutwater/cutwater"

// DevelopmentRelease is what Go records under "go run", or without a Git repository.
const DevelopmentRelease = "(devel)"

// GetBuild describes the Cutwater module in this binary, which may be a user's program. The result
// must not be modified.
var GetBuild = sync.OnceValue(func() *pb.Build {
	build := &pb.Build{Release: DevelopmentRelease, MaxClusterVersion: migration.MaxClusterVersion}
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == modulePath {
				build.Release = cmp.Or(module.Version, build.Release)
			}
		}
	}
	return build
})
