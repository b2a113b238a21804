package singlecore

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

// sliceDuration is about a hundred times the cost of a yield.
const sliceDuration = 300 * time.Microsecond

// activePoller is nil unless the process is on one core.
var activePoller atomic.Pointer[pollerPipe]

// Yield lets the goroutines run whose sockets are ready, if the process is on one core and has not
// done so for sliceDuration. After runtime.Gosched, Go would not poll the sockets for up to 10 ms.
func Yield() {
	if p := activePoller.Load(); p != nil && time.Since(p.startTime) > time.Duration(p.sliceEnd.Load()) {
		p.waitForPoll()
		p.sliceEnd.Store(int64(time.Since(p.startTime) + sliceDuration))
	}
}

// pollerPipe lets a goroutine wait for the runtime's next poll of all sockets.
type pollerPipe struct {
	reader    syscall.RawConn
	writer    *os.File
	startTime time.Time
	// sliceEnd is a duration since startTime.
	sliceEnd, waitingCount atomic.Int64
}

// newPollerPipe returns a pipe that the garbage collector closes.
func newPollerPipe() (*pollerPipe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create a pipe: %w", err)
	}
	raw, err := reader.SyscallConn()
	return &pollerPipe{reader: raw, writer: writer, startTime: time.Now()}, err
}

// waitForPoll returns at once after an error.
func (p *pollerPipe) waitForPoll() {
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	var content [1]byte
	isWritten := false
	_ = p.reader.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = syscall.Read(int(descriptor), content[:])
			return true
		}
		_, err := p.writer.Write(content[:])
		isWritten = true
		return err != nil
	})
}
