package pb

import (
	"cmp"
	"fmt"
)

// IsRunning reports whether the store sends heartbeats, and may have replicas.
func (s *StoreStatus) IsRunning() bool { return s.State == "live" || s.State == "draining" }

// IsRunning reports whether the coordinator responds to the leader.
func (c *CoordinatorStatus) IsRunning() bool { return c.State != "down" }

// GetName returns the coordinator's address or, if none is known, its ID.
func (c *CoordinatorStatus) GetName() string {
	return cmp.Or(c.Address, fmt.Sprintf("%016x", c.NodeId))
}

// ResolveFailureDomain returns the store's name if it is a failure domain of its own.
func (s *StoreRecord) ResolveFailureDomain() string { return cmp.Or(s.FailureDomain, s.Name) }

// GetEndMs returns the Unix time at which the event ended, or was last updated.
func (e *Event) GetEndMs() int64 { return e.TimeMs + e.DurationMs }
