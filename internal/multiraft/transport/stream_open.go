package transport

import "time"

// RecordStreamOpen precedes the delivery of the first batch of an incoming stream.
func (t *Transport) RecordStreamOpen() {
	t.streamOpenMutex.Lock()
	defer t.streamOpenMutex.Unlock()
	t.lastStreamOpen = time.Now()
}

// GetLastStreamOpen returns the time of the last call of RecordStreamOpen.
func (t *Transport) GetLastStreamOpen() time.Time {
	t.streamOpenMutex.Lock()
	defer t.streamOpenMutex.Unlock()
	return t.lastStreamOpen
}
