package pb

import "fmt"

// RecoveryAdvice is part of each message for a loss that only a recovery ends.
const RecoveryAdvice = "stop the cluster, and run cutwater recover"

// MissingStoreAnswers is RecoveryWait.MissingNode while a store with lost writes has not heard from its peers.
const MissingStoreAnswers = "the answers of all stores"

// MissingCurrentCoordinators is RecoveryWait.MissingNode while the stores know a later
// membership of the coordinators than the waiting one and its peers, or the peers have not confirmed theirs.
const MissingCurrentCoordinators = "the current coordinators"

// MissingCoordinatorQuorum is RecoveryWait.MissingNode while empty nodes have the addresses of half or more of the voters.
const MissingCoordinatorQuorum = "a majority of the coordinators"

// MissingRecoveredReplicas is RecoveryWait.MissingNode until every shard of a recovered cluster has a quorum.
const MissingRecoveredReplicas = "the replicas of the recovered shards"

// DescribeRemedy tells an operator how to end a RecoveryWait, and when that is safe.
func DescribeRemedy(missingNode, remedy string) string {
	switch missingNode {
	case MissingStoreAnswers, MissingCurrentCoordinators, MissingCoordinatorQuorum, MissingRecoveredReplicas:
		return remedy
	}
	return fmt.Sprintf("start %s or, only if no data directory was restored from a copy, %s", missingNode, remedy)
}

// Describe returns the wait and how to end it, as one line.
func (w *RecoveryWait) Describe() string {
	return fmt.Sprintf("%s has restarted and waits for %s; %s", w.WaitingNode, w.MissingNode, DescribeRemedy(w.MissingNode, w.Remedy))
}
