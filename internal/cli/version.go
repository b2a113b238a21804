package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/network/rpc"
)

type buildInfo struct {
	Version string `json:"version"`
	Commit  string `json:"commit,omitempty"`
	// MaxClusterVersion is the greatest that the binary supports.
	MaxClusterVersion uint32 `json:"max_cluster_version"`
	GoVersion         string `json:"go_version"`
	Platform          string `json:"platform"`
	// hasModuleVersion is false under "go run", and for a build outside a Git repository.
	hasModuleVersion bool
}

func readBuildInfo() buildInfo {
	build := rpc.GetBuild()
	result := buildInfo{Version: build.Release, MaxClusterVersion: build.MaxClusterVersion, GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		result.hasModuleVersion = info.Main.Version != "(devel)"
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				result.Commit = setting.Value
			}
		}
	}
	return result
}

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			info := readBuildInfo()
			if isJSON {
				return writeJSONLine(command.OutOrStdout(), info)
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "cutwater %s %s %s\n", info.Version, info.GoVersion, info.Platform)
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}
