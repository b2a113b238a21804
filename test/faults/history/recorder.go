package history

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// GetTime returns the nanoseconds of the monotonic clock that all processes of
// the machine share.
func GetTime() int64 {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(err)
	}
	return now.Nano()
}

// Recorder appends events to one file. It is safe for concurrent use.
type Recorder struct {
	file *os.File
}

// NewRecorder creates the history file of the process called name in directory.
func NewRecorder(directory, name string) (*Recorder, error) {
	file, err := os.OpenFile(filepath.Join(directory, name+".jsonl"), os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o644)
	return &Recorder{file: file}, err
}

// Record sets event.Time and writes the event without buffering, so that it
// survives SIGKILL. It panics if the write fails, as the history would be incomplete.
func (r *Recorder) Record(event Event) {
	event.Time = GetTime()
	line, err := json.Marshal(event)
	if err == nil {
		_, err = r.file.Write(append(line, '\n'))
	}
	if err != nil {
		panic(fmt.Errorf("record an event: %w", err))
	}
}

// Close closes the file.
func (r *Recorder) Close() error { return r.file.Close() }

// Load reads every history file in directory. It ignores an unterminated last
// line, whose Record call was killed before it returned.
func Load(directory string) ([]Event, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	var events []Event
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		lineNumber := 0
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			lineNumber++
			event := Event{Location: fmt.Sprintf("%s:%d", entry.Name(), lineNumber)}
			if err := json.Unmarshal(line, &event); err != nil {
				return nil, fmt.Errorf("%s: %w", event.Location, err)
			}
			events = append(events, event)
		}
	}
	return events, nil
}
