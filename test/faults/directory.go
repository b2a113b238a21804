package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The subdirectories of a run's directory.
const (
	logDirectoryName     = "logs"
	historyDirectoryName = "history"
	eventDirectoryName   = "events"
)

func getHistoryDirectory(runDirectory string) string {
	return filepath.Join(runDirectory, historyDirectoryName)
}

func createRunDirectories(runDirectory string) (err error) {
	for _, name := range []string{logDirectoryName, historyDirectoryName, eventDirectoryName} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(runDirectory, name), 0o755))
	}
	return err
}

func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// writeEventCounts atomically replaces the event counts of one start of a store.
func writeEventCounts(runDirectory, incarnation string, counts map[string]uint64) error {
	path := filepath.Join(runDirectory, eventDirectoryName, incarnation+".json")
	if err := writeJSONFile(path+".tmp", counts); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// sumEventCounts adds up all starts of all stores. It lacks the events between a
// store's last heartbeat and its exit.
func sumEventCounts(runDirectory string) (map[string]int, error) {
	eventDirectory := filepath.Join(runDirectory, eventDirectoryName)
	entries, err := os.ReadDir(eventDirectory)
	if err != nil {
		return nil, err
	}
	totals := map[string]int{}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		var counts map[string]int
		content, err := os.ReadFile(filepath.Join(eventDirectory, entry.Name()))
		if err == nil {
			err = json.Unmarshal(content, &counts)
		}
		if err != nil {
			return nil, fmt.Errorf("read the event counts of %s: %w", entry.Name(), err)
		}
		addCounts(totals, counts)
	}
	return totals, nil
}

func addCounts(totals, counts map[string]int) {
	for name, count := range counts {
		totals[name] += count
	}
}
