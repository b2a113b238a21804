package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

const (
	coordinatorsVariable = "CUTWATER_COORDINATORS"
	addressTypeName      = "host:port"
	// orphanExitTimeout bounds the orderly stop of a node whose launcher has died.
	orphanExitTimeout = 5 * time.Second
	// logFlushTimeout bounds the wait of a node that has stopped for a blocked stderr.
	logFlushTimeout = 3 * time.Second
)

var errStdinClosed = errors.New("stdin was closed")

// nodeOptions holds the flags that all four roles have.
type nodeOptions struct {
	name         string
	coordinators []string
	logger       *slog.Logger
	security     nodeSecurity
	monitor      *monitor.Monitor
	budget       memory.Budget
	// diskProfilePath is set only by bench, whose nodes are separate processes.
	diskProfilePath string
}

// newNodeCommand adds the flags of every role to command and makes it call run,
// which blocks until ctx ends. Without --coordinators, coordinators is empty if
// areCoordinatorsOptional is set, and the command fails otherwise.
func newNodeCommand(command *cobra.Command, areCoordinatorsOptional bool, run func(ctx context.Context, options nodeOptions) error) *cobra.Command {
	var (
		options                    nodeOptions
		logLevel                   slog.Level
		monitoring                 monitorOptions
		logsJSON, exitOnStdinClose bool
	)
	flags := command.Flags()
	addCoordinatorsFlag(command, &options.coordinators)
	flags.StringVar(&options.name, "name", "", "`name` of the node in status and logs")
	monitoring.addFlags(command)
	options.security.addFlags(command)
	addMemoryFlag(command, &options.budget, command.Name(), "bound on the memory of the process (default 4GiB, at most 3/4 of the machine or cgroup)")
	addLogLevelFlag(command, &logLevel, "level of the log on stderr")
	flags.BoolVar(&logsJSON, "log-json", false, "write the log as JSON Lines")
	flags.BoolVar(&exitOnStdinClose, "exit-on-stdin-close", false, "exit when stdin is closed, so as not to outlive a supervisor")
	flags.StringVar(&options.diskProfilePath, "emulated-disk", "", "`file` with the delays that bench adds to the disk")
	flags.Lookup("emulated-disk").Hidden = true
	command.Args = requireNoArguments
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.coordinators, err = resolveCoordinators(options.coordinators, areCoordinatorsOptional); err != nil {
			return err
		}
		defer ignoreBrokenPipes()()
		logQueue := monitor.NewLogQueue(command.ErrOrStderr())
		defer logQueue.Flush(logFlushTimeout)
		options.logger = newNodeLogger(logQueue, logLevel, logsJSON)
		defer func() {
			if _, isUsage := errors.AsType[usageError](err); err != nil && !isUsage && logsJSON {
				options.logger.Error("failed", "error", err)
				err = errReported
			}
		}()
		if err := options.security.load(command, options.coordinators, options.logger); err != nil {
			return err
		}
		ctx, cancel := context.WithCancelCause(command.Context())
		defer cancel(nil)
		if exitOnStdinClose {
			go exitAfterClose(openPolledInput(command.InOrStdin()), func() { cancel(errStdinClosed) })
		}
		if options.budget == 0 {
			options.budget = getDefaultBudget(command.Name(), memory.ReadAvailable(), options.logger)
		}
		options.monitor = newNodeMonitor(ctx, command.Name(), options)
		options.monitor.AddSource(logQueue.ReadMetrics)
		if config := options.security.tlsConfig; config != nil {
			reportExpiry(options, "node", config)
		}
		stopMonitor, err := monitoring.startServer(options)
		if err != nil {
			return err
		}
		defer stopMonitor()
		options.logger.Info("starting", "role", command.Name(), "name", cmp.Or(options.name, "-"), "pid", os.Getpid(), "version", readBuildInfo().Version, "memory", options.budget.String())
		ballast := tuneCollector(command.Name(), options.budget)
		defer runtime.KeepAlive(ballast)
		if isWholeProcess(ctx) {
			// The default logger receives the records of gRPC and of package log.
			slog.SetDefault(options.logger)
			if byteCount := getHugePageBytes(command.Name(), options.budget); byteCount > 0 {
				requestHugePages(byteCount)
			}
			limitRuntimeMemory(command.Name(), options.budget, ballast.Cap())
			raiseTimerSlack()
			if !monitoring.isDebug {
				// Nothing can read the heap profile, and its samples cost a store 1% of its CPU.
				runtime.MemProfileRate = 0
			}
		}
		err = run(ctx, options)
		if err != nil && !isInterruption(ctx, err) {
			return err
		}
		options.logger.Info("stopped", "cause", context.Cause(ctx))
		return nil
	}
	return command
}

func addCoordinatorsFlag(command *cobra.Command, target *[]string) {
	command.Flags().StringSliceVar(target, "coordinators", nil, "comma-separated `addresses` of all coordinators (default $"+coordinatorsVariable+")")
}

// resolveCoordinators validates addresses, or those of the environment if there are none.
func resolveCoordinators(addresses []string, isOptional bool) ([]string, error) {
	if text := os.Getenv(coordinatorsVariable); len(addresses) == 0 && text != "" {
		addresses = strings.Split(text, ",")
	}
	if len(addresses) == 0 && !isOptional {
		return nil, newUsageError("--coordinators or %s is required", coordinatorsVariable)
	}
	return parseCoordinatorAddresses(addresses)
}

func parseCoordinatorAddresses(addresses []string) ([]string, error) {
	for index, text := range addresses {
		address, err := parseAddress(strings.TrimSpace(text))
		if err != nil {
			return nil, newUsageError("coordinator address %q: %w", text, err)
		}
		addresses[index] = address
	}
	return addresses, nil
}

func addAddressFlag(command *cobra.Command, target *string, name, usage string) {
	command.Flags().Var(parsedValue[string]{target, addressTypeName, parseAddress}, name, usage)
}

func parseAddress(text string) (string, error) {
	_, port, err := net.SplitHostPort(text)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return "", errors.New("expected host:port, such as 127.0.0.1:7401")
	}
	return text, nil
}

func newNodeLogger(output io.Writer, level slog.Level, isJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if isJSON {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// openPolledInput returns a reader of input that waits in Go's poller, if input is a pipe or socket, and
// otherwise input. A read that blocks in the kernel can delay a stop of the world by 60 s in Go 1.26:
// the stop misses a goroutine that is entering the system call, and no timer wakes sysmon.
func openPolledInput(input io.Reader) io.Reader {
	file, isFile := input.(*os.File)
	if !isFile {
		return input
	}
	// A terminal shares its flags with the shell.
	if info, err := file.Stat(); err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return input
	}
	descriptor, err := syscall.Dup(int(file.Fd()))
	if err != nil {
		return input
	}
	syscall.CloseOnExec(descriptor)
	// After a failure, the reads block as those of input do.
	_ = syscall.SetNonblock(descriptor, true)
	return os.NewFile(uintptr(descriptor), file.Name())
}

// exitAfterClose calls stop once stdin has ended, and ends the process if that
// takes too long.
func exitAfterClose(stdin io.Reader, stop func()) {
	// A read error means the same as the end of the stream.
	_, _ = io.Copy(io.Discard, stdin)
	stop()
	time.Sleep(orphanExitTimeout)
	os.Exit(exitFailure)
}
