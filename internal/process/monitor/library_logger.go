package monitor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
)

// LibraryLogger is a raft.Logger and a grpclog.LoggerV2 that writes to a slog.Logger.
// Both libraries warn about each election or connection attempt, which is routine
// with thousands of shards, so only their errors are above the debug level.
type LibraryLogger struct {
	// Library is the value of the attribute "library" in each record.
	Library string
	// Logger receives the records. nil means slog.Default() at the time of each.
	Logger *slog.Logger
}

// writeRecord calls format only if level is enabled.
func (l LibraryLogger) writeRecord(level slog.Level, format func(...any) string, arguments []any) {
	if logger := cmp.Or(l.Logger, slog.Default()); logger.Enabled(context.Background(), level) {
		logger.Log(context.Background(), level, strings.TrimSpace(format(arguments...)), "library", l.Library)
	}
}

func bindFormat(format string) func(...any) string {
	return func(arguments ...any) string { return fmt.Sprintf(format, arguments...) }
}

//revive:disable:exported The two interfaces define these methods.

// V disables gRPC's verbose records.
func (LibraryLogger) V(int) bool { return false }

// Debug and Debugf drop raft's record of each message.
func (LibraryLogger) Debug(...any)          {}
func (LibraryLogger) Debugf(string, ...any) {}

func (l LibraryLogger) Info(arguments ...any) { l.writeRecord(slog.LevelDebug, fmt.Sprint, arguments) }
func (l LibraryLogger) Infoln(arguments ...any) {
	l.writeRecord(slog.LevelDebug, fmt.Sprintln, arguments)
}
func (l LibraryLogger) Infof(format string, arguments ...any) {
	l.writeRecord(slog.LevelDebug, bindFormat(format), arguments)
}

func (l LibraryLogger) Warning(arguments ...any)                 { l.Info(arguments...) }
func (l LibraryLogger) Warningln(arguments ...any)               { l.Infoln(arguments...) }
func (l LibraryLogger) Warningf(format string, arguments ...any) { l.Infof(format, arguments...) }

func (l LibraryLogger) Error(arguments ...any) { l.writeRecord(slog.LevelError, fmt.Sprint, arguments) }
func (l LibraryLogger) Errorln(arguments ...any) {
	l.writeRecord(slog.LevelError, fmt.Sprintln, arguments)
}
func (l LibraryLogger) Errorf(format string, arguments ...any) {
	l.writeRecord(slog.LevelError, bindFormat(format), arguments)
}

func (l LibraryLogger) Fatal(arguments ...any) {
	l.Error(arguments...)
	os.Exit(1)
}
func (l LibraryLogger) Fatalln(arguments ...any) { l.Fatal(fmt.Sprintln(arguments...)) }
func (l LibraryLogger) Fatalf(format string, arguments ...any) {
	l.Fatal(fmt.Sprintf(format, arguments...))
}

// Panic and Panicf are how raft reports a broken invariant.
func (l LibraryLogger) Panic(arguments ...any) {
	l.Error(arguments...)
	panic(fmt.Sprint(arguments...))
}
func (l LibraryLogger) Panicf(format string, arguments ...any) {
	l.Panic(fmt.Sprintf(format, arguments...))
}
