package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// backupSource has the flags of a command that reads a backup.
type backupSource struct {
	location           string
	movedBaseLocations []string
}

func (s *backupSource) addBaseFlag(command *cobra.Command) {
	command.Flags().StringArrayVar(&s.movedBaseLocations, "base", nil, "`location` of an earlier backup of the chain that was moved; repeatable")
}

func (s *backupSource) openBackup(ctx context.Context) (*backup.Reader, error) {
	var directories []location.Directory
	for _, text := range append([]string{s.location}, s.movedBaseLocations...) {
		directory, err := location.Open(ctx, text)
		if err != nil {
			return nil, err
		}
		directories = append(directories, directory)
	}
	reader, err := backup.Open(ctx, directories[0], directories[1:]...)
	if errors.Is(err, backup.ErrBrokenChain) {
		return nil, fmt.Errorf("%w\nIf that backup was moved, give its location with --base", err)
	}
	return reader, err
}
