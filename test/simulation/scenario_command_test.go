package simulation

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/cli"
	"github.com/cutwater/cutwater/test/faults/operator"
)

// commandConnection signals each write to requestSent.
type commandConnection struct {
	net.Conn
	requestSent chan struct{}
}

func (c commandConnection) Write(content []byte) (int, error) {
	select {
	case c.requestSent <- struct{}{}:
	default:
	}
	return c.Conn.Write(content)
}

// runCommand runs a command of the cutwater binary, and returns its stdout. The error has its stderr.
func (c *scenario) runCommand(ctx context.Context, arguments ...string) (string, error) {
	host := c.network.NewHost("command")
	defer host.Close()
	ctx = cli.WithDialer(ctx, func(ctx context.Context, _, address string) (net.Conn, error) {
		connection, err := host.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return commandConnection{connection, c.requestSent}, nil
	})
	c.logger.Info("command begins", "arguments", arguments)
	var stdout, stderr strings.Builder
	connectionFlags := []string{"--endpoint", "http://" + gatewayAddress, "--connect-timeout", progressTimeout.String()}
	exitCode := cli.Run(ctx, slices.Concat(arguments, connectionFlags), nil, &stdout, &stderr)
	c.logger.Info("command ends", "arguments", arguments, "exit_code", exitCode, "stderr", stderr.String())
	if exitCode != 0 {
		return stdout.String(), fmt.Errorf("%q exited with code %d: %s%s", arguments, exitCode, &stderr, &stdout)
	}
	return stdout.String(), nil
}

// requireCommand aborts unless one run of the command succeeds, so its own retries must outlast the faults.
func (c *scenario) requireCommand(arguments ...string) (stdout string) {
	ctx, cancel := context.WithTimeout(context.Background(), progressTimeout)
	defer cancel()
	stdout, err := c.runCommand(ctx, arguments...)
	if err != nil {
		c.abort(err)
	}
	c.counts["command "+arguments[0]]++
	return stdout
}

// retryCommand repeats a command until it succeeds.
func (c *scenario) retryCommand(arguments ...string) (stdout string) {
	c.requireProgress("run "+arguments[0], func(ctx context.Context) (err error) {
		stdout, err = c.runCommand(ctx, arguments...)
		return err
	})
	return stdout
}

// interruptCommand cancels a command at a random time, unless it has ended by then. It returns
// the error of a command that failed by itself.
func (c *scenario) interruptCommand(arguments ...string) (isInterrupted bool, _ error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer time.AfterFunc(drawSeconds(c.random, 0, operator.Choose(c.random, 0.1, 0.5, 3)), cancel).Stop()
	if _, err := c.runCommand(ctx, arguments...); err == nil || ctx.Err() == nil {
		return false, err
	}
	c.countFault("interrupted_command")
	return true, nil
}

// runInterruptibleCommand runs a command to its end. A third of the calls interrupt a first run.
func (c *scenario) runInterruptibleCommand(arguments ...string) (wasInterrupted bool, err error) {
	if c.random.IntN(3) == 0 {
		if wasInterrupted, err = c.interruptCommand(arguments...); !wasInterrupted {
			return false, err
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), progressTimeout)
	defer cancel()
	_, err = c.runCommand(ctx, arguments...)
	return wasInterrupted, err
}
