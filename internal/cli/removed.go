package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

// The commands and flags of earlier releases are hidden, and give a usage error that names their replacement.

func newRemovedCommand(name, replacement string) *cobra.Command {
	return &cobra.Command{
		Use: name, Hidden: true, DisableFlagParsing: true,
		RunE: func(*cobra.Command, []string) error { return newUsageError("%s was removed; %s", name, replacement) },
	}
}

func addRemovedFlags(command *cobra.Command, replacement string, names ...string) {
	for _, name := range names {
		command.Flags().BoolFunc(name, "", func(string) error { return errors.New("the flag was removed; " + replacement) })
		command.Flags().Lookup(name).Hidden = true
	}
}
