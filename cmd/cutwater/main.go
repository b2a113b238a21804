// Command cutwater runs the nodes of a Cutwater cluster and is its command-line
// client. docs/reference/commands.md is the reference.
package main

import (
	"os"

	"github.com/cutwater/cutwater/internal/cli"
)

func main() {
	os.Exit(cli.Main())
}
