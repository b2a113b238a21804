// Package cli implements the commands of the cutwater binary. Results go to
// stdout; progress, logs and errors go to stderr.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"github.com/cutwater/cutwater/internal/process/monitor"
)

// The exit codes of every command.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// errInterrupted replaces the error of a command whose context ended.
var errInterrupted = errors.New("interrupted")

// errReported replaces an error that the command has written to its log.
var errReported = errors.New("the error is in the log")

// usageError is an error in the command line. It selects exitUsage.
type usageError struct{ error }

func (e usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// wholeProcessKey marks the context of a command that is alone in its process, and so
// may change global settings.
type wholeProcessKey struct{}

func isWholeProcess(ctx context.Context) bool { return ctx.Value(wholeProcessKey{}) != nil }

// Main runs the command in os.Args and returns its exit code. The first SIGINT,
// SIGTERM or SIGHUP stops the command in order; a second one ends the process.
func Main() int {
	signals := []os.Signal{syscall.SIGINT, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	grpclog.SetLoggerV2(monitor.LibraryLogger{Library: "grpc"})
	return Run(context.WithValue(ctx, wholeProcessKey{}, true), os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// ignoreBrokenPipes makes a write to a closed stdout or stderr fail with EPIPE instead of ending
// the process, so that a server outlives the reader of its log. Unlike signal.Ignore, it does
// not affect child processes.
func ignoreBrokenPipes() (restore func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGPIPE)
	return func() { signal.Stop(signals) }
}

// Run runs the command that arguments select until it finishes or ctx ends. It
// returns the exit code: 0 for success, 1 for a failure, 2 for a usage error.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := NewRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // nil would select os.Args.
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	rejectUnknownTopics(root)

	// Every error that precedes RunE comes from parsing or validating the command line.
	hasStarted := false
	for _, command := range listDescendants(root) {
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				hasStarted = true
				return run(command, arguments)
			}
		}
	}

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	} else if errors.Is(err, errReported) {
		return exitFailure
	}
	if isInterruption(ctx, err) {
		err = errInterrupted
	}
	lines := strings.Split(strings.TrimSpace(err.Error()), "\n")
	for index, line := range lines {
		lines[index] = escapeText(strings.ReplaceAll(line, "\t", "  "))
	}
	fmt.Fprintf(stderr, "cutwater: %s\n", strings.Join(lines, "\n"))
	if _, isUsage := errors.AsType[usageError](err); isUsage || !hasStarted {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

func listDescendants(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		commands = append(append(commands, command), listDescendants(command)...)
	}
	return commands
}

// reportMissingCommand is the RunE of a command that only groups others.
func reportMissingCommand(command *cobra.Command, _ []string) error {
	command.SetOut(command.ErrOrStderr())
	return errors.Join(command.Help(), newUsageError("no command given"))
}

// isInterruption reports whether the end of ctx is the cause of err.
func isInterruption(ctx context.Context, err error) bool {
	return ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx)))
}

func init() {
	// Help lists the commands in the order in which a new user needs them.
	cobra.EnableCommandSorting = false
}

// NewRootCommand returns the tree of all commands.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "cutwater",
		Short: "An incremental link indexer",
		Long: `Cutwater turns a stream of crawled pages into four exact views: inbound-link
counts, the reverse-link index, duplicate clusters and domain summaries.`,
		Example: `  cutwater demo
  cutwater up --data-dir data &
  cutwater ingest crawl.warc.gz && cutwater wait
  cutwater inlinks https://example.com/`,
		Version:       readBuildInfo().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		RunE:          reportMissingCommand,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Local cluster", newDemoCommand(), newUpCommand())
	addGroup("Input", newIngestCommand(), newWaitCommand(), newBlockCommand(), newUnblockCommand(), newBlocksCommand(), newExpireCommand(), newRevertCommand())
	addGroup("Queries", newCountCommand(), newInlinksCommand(), newRedirectsCommand(), newDuplicatesCommand(), newDomainCommand(), newPageCommand(),
		newFeaturesCommand(), newReferrersCommand(), newTopCommand(), newExportCommand(), newWatchCommand(), newFeedCommand(), newConvertCheckpointCommand())
	addGroup("Operations", newStatusCommand(), newEventsCommand(), newScanCommand(), newObserversCommand(), newRemoveObserverCommand(), newVerifyCommand(), newBackupCommand(), newRestoreCommand(),
		newUpgradeCommand(), newMaintenanceCommand(), newDrainCommand(), newDeclareLostCommand(), newRecoverCommand())
	addGroup("Nodes", newCertCommand(), newCoordinatorCommand(), newStoreCommand(), newWorkerCommand(), newGatewayCommand())
	addGroup("Benchmarks", newGenerateCommand(), newBenchCommand())
	root.AddCommand(newVersionCommand(), newRemovedCommand("recover-shards", recoveryReplacement))
	addArgumentChecks(root)
	return root
}

// rejectUnknownTopics makes cobra's help and completion commands fail on an
// argument that they do not know. By default they print help and succeed.
func rejectUnknownTopics(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	for _, command := range root.Commands() {
		switch command.Name() {
		case "help":
			command.Args = func(_ *cobra.Command, arguments []string) error {
				_, _, err := root.Find(arguments)
				return err
			}
		case "completion":
			command.RunE = func(*cobra.Command, []string) error {
				return newUsageError("missing argument: bash, zsh, fish or powershell")
			}
		}
	}
}

// requireOneArgument accepts exactly one positional argument, called name in errors.
func requireOneArgument(name string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		switch len(arguments) {
		case 0:
			return fmt.Errorf("missing argument %s", name)
		case 1:
			return nil
		}
		return fmt.Errorf("expected one argument %s, got %d", name, len(arguments))
	}
}

func requireNoArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("unexpected argument %q", arguments[0])
	}
	return nil
}
