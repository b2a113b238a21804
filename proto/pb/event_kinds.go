package pb

// The values of Event.Kind that the coordinators record. Gateways add the commands of admin requests.
const (
	EventKindElection  = "election"
	EventKindNodeState = "node_state"
	EventKindMove      = "move"
	EventKindSplit     = "split"
	EventKindMerge     = "merge"
	EventKindLag       = "lag"
)

// ListCoordinatorEventKinds returns those values.
func ListCoordinatorEventKinds() []string {
	return []string{EventKindElection, EventKindNodeState, EventKindMove, EventKindSplit, EventKindMerge, EventKindLag}
}
