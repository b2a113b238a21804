package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
)

// process is one name in the cluster, across its restarts.
type process struct {
	config childConfig
	// onCrash is called when the process exits without having been asked to.
	onCrash func(error)
	// ownership is held by the fault that may signal or restart the process.
	ownership sync.Mutex

	mutex      sync.Mutex
	startCount int
	conditions conditions
	current    *incarnation
}

// incarnation is one operating system process.
type incarnation struct {
	command        *exec.Cmd
	input          io.Writer
	isExitExpected atomic.Bool
	// exitError is set before exited is closed.
	exited    chan struct{}
	exitError error
}

func (p *process) getLogPath() string {
	return filepath.Join(p.config.RunDirectory, logDirectoryName, p.config.Name+".log")
}

// start runs a process that is not running.
func (p *process) start() error { return p.startWithDirectory(p.config.DataDirectory, false) }

func (p *process) startWithDirectory(dataDirectory string, isExitExpected bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.startCount++
	config := p.config
	config.DataDirectory, config.Incarnation = dataDirectory, fmt.Sprintf("%s.%d", config.Name, p.startCount)
	config.Seed += uint64(p.startCount)
	encoded, err := json.Marshal(config)
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.getLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	fmt.Fprintf(logFile, "=== %s starts\n", config.Incarnation)

	next := &incarnation{command: exec.Command(executable), exited: make(chan struct{})}
	next.isExitExpected.Store(isExitExpected)
	next.command.Env = append(os.Environ(), childVariable+"="+string(encoded), "GOMAXPROCS=2")
	next.command.Stdout, next.command.Stderr = logFile, logFile
	// In its own group, the process does not receive the terminal's SIGINT.
	next.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if next.input, err = next.command.StdinPipe(); err != nil {
		return err
	}
	if err := next.command.Start(); err != nil {
		return err
	}
	go func() {
		defer close(next.exited)
		if next.exitError = next.command.Wait(); !next.isExitExpected.Load() {
			p.onCrash(fmt.Errorf("%s exited by itself (%s); see %s", config.Incarnation, next.command.ProcessState, p.getLogPath()))
		}
	}()
	p.current = next
	p.sendConditions()
	return nil
}

// updateConditions changes the conditions of the running process and of later ones.
func (p *process) updateConditions(update func(*conditions)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if update(&p.conditions); p.current != nil {
		p.sendConditions()
	}
}

func (p *process) sendConditions() {
	// The write fails only if the process has exited, which is reported elsewhere.
	_ = json.NewEncoder(p.current.input).Encode(p.conditions)
}

func (p *process) getIncarnation() *incarnation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

// sendSignal does nothing if the process is not running.
func (p *process) sendSignal(signal syscall.Signal) {
	if current := p.getIncarnation(); current != nil {
		if signal != syscall.SIGSTOP && signal != syscall.SIGCONT {
			current.isExitExpected.Store(true)
		}
		_ = current.command.Process.Signal(signal)
	}
}

// waitForExit returns the result of the process, or the cause of the end of ctx.
func (p *process) waitForExit(ctx context.Context) error {
	current := p.getIncarnation()
	if current == nil {
		return nil
	}
	select {
	case <-current.exited:
		return current.exitError
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *process) kill() {
	p.sendSignal(syscall.SIGKILL)
	_ = p.waitForExit(context.Background())
}

// terminate sends SIGTERM and requires a clean exit.
func (p *process) terminate(ctx context.Context) error {
	p.sendSignal(syscall.SIGTERM)
	err := p.waitForExit(ctx)
	// A process that has only just started has no signal handler yet.
	if exit, isExit := errors.AsType[*exec.ExitError](err); err == nil || (isExit && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM) {
		return nil
	}
	return fmt.Errorf("%s after SIGTERM: %w; see %s", p.config.Name, err, p.getLogPath())
}
