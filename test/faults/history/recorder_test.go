package history

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoadIgnoresOnlyAnUnterminatedLastLine(t *testing.T) {
	directory := t.TempDir()
	recorder, err := NewRecorder(directory, "client")
	require.NoError(t, err)
	defer recorder.Close()
	allocation := &Allocation{Timestamp: 1<<63 + 1, RequestTime: GetTime()}
	recorder.Record(Event{Allocation: allocation})
	_, err = recorder.file.WriteString(`{"outcome":{"start_`)
	require.NoError(t, err)

	events, err := Load(directory)
	require.NoError(t, err)
	require.Len(t, events, 1)
	require.Equal(t, allocation, events[0].Allocation)
	require.Equal(t, "client.jsonl:1", events[0].Location)
	require.GreaterOrEqual(t, events[0].Time, allocation.RequestTime)

	require.NoError(t, os.WriteFile(filepath.Join(directory, "corrupt.jsonl"), []byte("{}\n{\"read\n{}\n"), 0o644))
	_, err = Load(directory)
	require.ErrorContains(t, err, "corrupt.jsonl:2")
}
