package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/jobs/location"
)

// locationValueName is that of the flags that also take an S3 URL.
const locationValueName = "location"

// addLocationFlag is addDirectoryFlag for a path or an S3 URL.
func addLocationFlag(command *cobra.Command, target *string, name, usage string) {
	addRequiredPathFlag(command, target, name, locationValueName, usage)
}

// lockOutputDirectory is location.Directory.Lock for a path or a URL.
func lockOutputDirectory(ctx context.Context, text, commandName string) (_ context.Context, _ location.Directory, unlock func(), _ error) {
	directory, err := location.Open(ctx, text)
	if err == nil {
		ctx, unlock, err = directory.Lock(ctx)
	}
	if errors.Is(err, location.ErrLocked) {
		err = fmt.Errorf("another %s is writing to this directory", commandName)
	}
	return ctx, directory, unlock, err
}

// checkFileWritable fails if path cannot be written. It leaves path as it was.
func checkFileWritable(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err == nil {
		return errors.Join(file.Close(), os.Remove(path))
	} else if !errors.Is(err, fs.ErrExist) {
		return err
	}
	// Closing a named pipe would end its reader's input.
	if info, err := os.Stat(path); err == nil && info.Mode()&fs.ModeNamedPipe != 0 {
		return nil
	}
	if file, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644); err != nil {
		return err
	}
	return file.Close()
}

func removeIfPresent(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
