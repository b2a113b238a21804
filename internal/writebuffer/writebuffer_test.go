package writebuffer

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

var stateKey = []byte("~state")

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func openEngine(t require.TestingT) *pebble.DB {
	engine, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	return engine
}

func readAll(t require.TestingT, newIterator func(*pebble.IterOptions) (*pebble.Iterator, error), span Span) map[string]string {
	iterator, err := newIterator(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
	require.NoError(t, err)
	entries := map[string]string{}
	for valid := iterator.First(); valid; valid = iterator.Next() {
		entries[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return entries
}

func readView(t require.TestingT, buffer *Buffer, span Span) map[string]string {
	view := &View{Buffer: buffer, Spans: slices.Values([]Span{span})}
	defer view.Close()
	return readAll(t, view.NewIter, span)
}

// A view always shows the last batch, and the engine always shows exactly the batch
// that its state key names.
func TestBufferOnlyDelaysTheSequenceOfStates(t *testing.T) {
	anyKey := rapid.StringMatching(`[a-d]{1,3}`)
	rapid.Check(t, func(t *rapid.T) {
		engine := openEngine(t)
		defer engine.Close()
		buffer, model := New(engine), map[string]string{}
		states := map[string]map[string]string{"": {}}
		for step := range rapid.IntRange(1, 30).Draw(t, "batch count") {
			batch := buffer.NewBatch()
			for _, key := range rapid.SliceOfN(anyKey, 0, 40).Draw(t, "sets") {
				model[key] = "value of " + key
				require.NoError(t, batch.Set([]byte(key), []byte(model[key]), nil))
			}
			if rapid.IntRange(0, 9).Draw(t, "deletes") == 0 {
				key := anyKey.Draw(t, "deleted key")
				delete(model, key)
				require.NoError(t, batch.Delete([]byte(key), nil))
			}
			state := fmt.Sprint(step)
			states[state] = maps.Clone(model)
			require.NoError(t, buffer.Commit(batch, stateKey, []byte(state), true))

			stored := readAll(t, engine.NewIter, Span{})
			storedState := stored[string(stateKey)]
			delete(stored, string(stateKey))
			require.Equal(t, states[storedState], stored)

			start := anyKey.Draw(t, "start")
			end := start + "z"
			expected := maps.Clone(model)
			maps.DeleteFunc(expected, func(key, _ string) bool { return key < start || key >= end })
			require.Equal(t, expected, readView(t, buffer, Span{[]byte(start), []byte(end)}))
		}
	})
}

func TestBufferDrainsWhenFullAndNeverAfterClose(t *testing.T) {
	engine := openEngine(t)
	defer engine.Close()
	buffer := New(engine)
	commitEntries := func(prefix string, count int) {
		batch := buffer.NewBatch()
		for index := range count {
			require.NoError(t, batch.Set(fmt.Appendf(nil, "%s%06d", prefix, index), bytes.Repeat([]byte("v"), maxValueLength), nil))
		}
		require.NoError(t, buffer.Commit(batch, stateKey, []byte(prefix), true))
	}
	commitEntries("a", 1)
	require.Empty(t, readAll(t, engine.NewIter, Span{}))

	const fullCount = drainBytes / maxValueLength
	commitEntries("b", fullCount)
	require.Len(t, readAll(t, engine.NewIter, Span{End: stateKey}), 1+fullCount)

	commitEntries("c", 1)
	buffer.Close()
	require.NoError(t, buffer.Drain(0))
	require.Equal(t, map[string]string{string(stateKey): "b"}, readAll(t, engine.NewIter, Span{Start: []byte("c")}))
}

// Two keys are set in separate batches and deleted together. A view that laid a
// stale buffer over the engine would show the second without the first.
func TestViewNeverShowsPartOfADeletion(t *testing.T) {
	engine := openEngine(t)
	defer engine.Close()
	buffer, done := New(engine), make(chan error, 1)
	go func() {
		var err error
		for round := 0; round < 2000 && err == nil; round++ {
			stored, buffered := fmt.Appendf(nil, "%06da", round), fmt.Appendf(nil, "%06db", round)
			batches := []*pebble.Batch{buffer.NewBatch(), buffer.NewBatch(), buffer.NewBatch()}
			_, _ = batches[0].Set(stored, nil, nil), batches[1].Set(buffered, nil, nil)
			_, _ = batches[2].Delete(stored, nil), batches[2].Delete(buffered, nil)
			for index := 0; index < len(batches) && err == nil; index++ {
				err = buffer.Commit(batches[index], stateKey, nil, index > 0)
			}
		}
		done <- err
	}()
	for len(done) == 0 {
		entries := readView(t, buffer, Span{[]byte("0"), []byte(":")})
		for key := range entries {
			require.Contains(t, entries, key[:6]+"a")
		}
	}
	require.NoError(t, <-done)
}
