package pb

// The keys of HeartbeatRequest.Events from which other nodes compute rates.
const (
	EventCommits      = "commits"
	EventFlushedBytes = "flushed_bytes"
	EventConflicts    = "conflicts"
	// EventNotifiedChanges counts the committed changes of an observed column, and
	// EventProcessedChanges those whose notification a worker has cleared. Both are
	// counted by shard leaders only, under the keys that FormatObserverEvent returns.
	EventNotifiedChanges  = "notified_changes"
	EventProcessedChanges = "processed_changes"
)

// FormatObserverEvent returns the key of an event that is counted for each observer.
func FormatObserverEvent(name, observer string) string { return name + "." + observer }
