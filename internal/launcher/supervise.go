package launcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
)

const (
	// The restart delay doubles from minRestartDelay to maxRestartDelay while a node
	// keeps exiting within stableRunTime of its start.
	minRestartDelay = 500 * time.Millisecond
	maxRestartDelay = 4 * time.Second
	stableRunTime   = 2 * time.Second
	// usageExitCode is the exit code of a node that rejects its flags.
	usageExitCode = 2
)

// node is one supervised node.
type node struct {
	arguments []string
	// stop ends the supervision, and stopped is closed once the process has exited.
	stop    context.CancelFunc
	stopped chan struct{}

	// Cluster.mutex guards the remaining fields.
	process Process
	handle  *os.Process
	// lastExit describes the most recent exit that stop did not request.
	lastExit error
	// mayRestart, unless nil, delays the next start until it is closed.
	mayRestart <-chan struct{}
}

// superviseNode runs supervised until ctx ends, and restarts it after every exit.
func (c *Cluster) superviseNode(ctx context.Context, supervised *node) {
	defer close(supervised.stopped)
	// Linux sends the parent death signal when the thread that forked exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	name := supervised.process.Name
	backoff := rpc.Backoff{Initial: minRestartDelay, Max: maxRestartDelay}
	for {
		startTime := time.Now()
		err := c.runProcess(ctx, supervised)
		if ctx.Err() != nil {
			return
		}
		if time.Since(startTime) >= stableRunTime {
			backoff.ResetDelay()
		}
		delay := max(backoff.TakeDelay(), minRestartDelay).Round(time.Millisecond)
		var mayRestart <-chan struct{}
		c.updateNode(func() {
			supervised.process.Running = false
			mayRestart, supervised.mayRestart = supervised.mayRestart, nil
			supervised.lastExit = fmt.Errorf("%s: %w", name, err)
		})
		if mayRestart != nil {
			select {
			case <-mayRestart:
				continue
			case <-ctx.Done():
				return
			}
		}
		c.config.Logger.Warn("node exited; restarting it", "name", name, "delay", delay, "cause", err, "log_file", supervised.process.LogFile)
		if rpc.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// runProcess runs one process of supervised to its exit, and returns the cause of
// the exit, which is never nil.
func (c *Cluster) runProcess(ctx context.Context, supervised *node) error {
	var logFile *os.File
	err := c.directory.retryWithHeadroom(func() (err error) {
		logFile, err = os.OpenFile(supervised.process.LogFile, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
		return err
	})
	if err != nil {
		c.abortStart(err)
		return err
	}
	defer logFile.Close()

	command := exec.CommandContext(ctx, c.config.Executable, supervised.arguments...)
	command.Env = append(os.Environ(), c.config.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.ExtraFiles = []*os.File{c.directory.nodeLock}
	command.SysProcAttr = newProcessAttributes()
	command.WaitDelay = timing.ProcessStopTimeout
	command.Cancel = func() error {
		// A stopped process handles SIGTERM only after SIGCONT.
		return errors.Join(command.Process.Signal(syscall.SIGTERM), command.Process.Signal(syscall.SIGCONT))
	}
	// Only this process holds the write end, so its death closes the node's stdin.
	if _, err = command.StdinPipe(); err == nil {
		err = command.Start()
	}
	if err != nil {
		c.abortStart(fmt.Errorf("start %s: %w", supervised.process.Name, err))
		return err
	}
	c.updateNode(func() {
		if supervised.handle != nil {
			supervised.process.RestartCount++
		}
		supervised.handle = command.Process
		supervised.process.PID, supervised.process.Running = command.Process.Pid, true
	})

	err = command.Wait()
	if command.ProcessState == nil {
		return err
	}
	exitCode := command.ProcessState.ExitCode()
	if exitCode <= 0 {
		return errors.New(command.ProcessState.String())
	}
	err = fmt.Errorf("%s: %s", command.ProcessState, readFailureLine(logFile))
	if exitCode == usageExitCode {
		c.abortStart(fmt.Errorf("%s: %w (log: %s)", supervised.process.Name, err, logFile.Name()))
	} else if c.needsRecovery(supervised, err) {
		c.abortStart(fmt.Errorf("%w: %s: %w", errRolledBack, supervised.process.Name, err))
	}
	return err
}

// readFailureLine returns the line near the end of logFile that states why a node
// failed: the last error message or panic, or else the last line.
func readFailureLine(logFile *os.File) string {
	const tailBytes = 64 << 10
	info, err := logFile.Stat()
	if err != nil {
		return err.Error()
	}
	tail := make([]byte, min(info.Size(), tailBytes))
	if _, err := logFile.ReadAt(tail, info.Size()-int64(len(tail))); err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(tail), []byte("\n"))
	for index := len(lines) - 1; index >= 0; index-- {
		for _, prefix := range []string{"cutwater: ", "panic: ", "fatal error: "} {
			if bytes.HasPrefix(lines[index], []byte(prefix)) {
				return string(lines[index])
			}
		}
	}
	return string(lines[len(lines)-1])
}
