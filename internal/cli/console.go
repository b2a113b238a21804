package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	eraseLine = "\r\x1b[K"
	// A terminal's status line is redrawn at terminalRefreshInterval. Elsewhere, a
	// line of progress is printed at logRefreshInterval.
	terminalRefreshInterval = 200 * time.Millisecond
	logRefreshInterval      = 10 * time.Second
)

// The SGR parameters of console.applyStyle.
const (
	styleBold   = "1"
	styleFaint  = "2"
	styleGreen  = "32"
	styleYellow = "33"
	styleCyan   = "36"
)

// console prints messages and, on a terminal, keeps one status line below them. It
// is safe for concurrent use.
type console struct {
	output io.Writer
	// terminal is nil unless output is a terminal that can erase a line.
	terminal *os.File

	mutex  sync.Mutex
	status string
}

func newConsole(output io.Writer) *console {
	result := &console{output: output}
	if isTerminal(output) && os.Getenv("TERM") != "dumb" {
		result.terminal, _ = output.(*os.File)
	}
	return result
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// printLine prints one line. The caller escapes crawled text.
func (c *console) printLine(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	line := fmt.Sprintf(format, arguments...) + "\n"
	if c.status != "" {
		line = eraseLine + line + c.status
	}
	fmt.Fprint(c.output, line)
}

// setStatus replaces the status line of a terminal. Empty status erases it.
func (c *console) setStatus(status string) {
	if c.terminal == nil {
		return
	}
	// A line that wraps cannot be erased.
	if width, _, err := term.GetSize(int(c.terminal.Fd())); err == nil && width > 1 {
		status = truncateText(status, width-1)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.status = status
	fmt.Fprint(c.output, eraseLine+status)
}

// showProgress prints the result of describe periodically until stop is called.
func (c *console) showProgress(describe func() string) (stop func()) {
	interval, show := terminalRefreshInterval, c.setStatus
	if c.terminal == nil {
		interval, show = logRefreshInterval, func(status string) {
			if status != "" {
				c.printLine("%s", status)
			}
		}
	}
	stopTicks := runPeriodically(interval, func() { show(describe()) })
	return func() {
		stopTicks()
		c.setStatus("")
	}
}

// showElapsed shows activity and its duration on a terminal until stop is called.
func (c *console) showElapsed(activity string) (stop func()) {
	if c.terminal == nil {
		return func() {}
	}
	startTime := time.Now()
	return c.showProgress(func() string { return fmt.Sprintf("%s (%s)", activity, formatDuration(time.Since(startTime))) })
}

// applyStyle returns text in the given style if the output is a terminal and
// NO_COLOR is not set.
func (c *console) applyStyle(style, text string) string {
	if c.terminal == nil || os.Getenv("NO_COLOR") != "" {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}

// formatBar returns a bar of width characters, of which fraction is filled.
func formatBar(fraction float64, width int) string {
	filledCount := min(max(int(fraction*float64(width)+0.5), 0), width)
	return strings.Repeat("█", filledCount) + strings.Repeat("░", width-filledCount)
}

// runPeriodically calls tick every interval on one goroutine. stop returns after
// the last call has.
func runPeriodically(interval time.Duration, tick func()) (stop func()) {
	stopRequested, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-stopRequested:
				return
			case <-ticker.C:
				tick()
			}
		}
	}()
	return sync.OnceFunc(func() {
		close(stopRequested)
		<-stopped
	})
}
