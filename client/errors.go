package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A transaction that fails with any error but ErrUndetermined has written nothing.
var (
	// ErrConflict reports that a transaction lost to another, or was rolled back
	// because its client stalled. It may be run again.
	ErrConflict = errors.New("transaction conflict")
	// ErrUndetermined reports that a transaction may or may not have committed.
	ErrUndetermined = errors.New("transaction outcome is undetermined")
	// ErrOverloaded reports that observers or compactions lag too far behind.
	ErrOverloaded = errors.New("cluster is overloaded")
	// ErrDiskFull is the ErrOverloaded of stores that have only their disk reserve left, or too little
	// space for one large transaction.
	ErrDiskFull = fmt.Errorf("%w: disks are full", ErrOverloaded)
	// ErrTooLargeForDisk is the ErrDiskFull of a transaction that may be admitted in smaller parts.
	ErrTooLargeForDisk = fmt.Errorf("%w", ErrDiskFull)
	// ErrUnavailable reports that a shard has had no leader for several seconds, or
	// is being restored.
	ErrUnavailable = routing.ErrUnavailable
	// ErrIncompatibleCluster reports that the protocol version or the TLS settings of
	// every coordinator do not match those of the client.
	ErrIncompatibleCluster = routing.ErrIncompatibleCluster
	// ErrClusterReplaced reports that the coordinators' addresses have passed to another
	// cluster than the one that the client first reached, or to a copy of that from before a
	// restore, a recovery or a finalized upgrade. Every later call fails too:
	// open a new client, or use RunWithClient.
	ErrClusterReplaced = routing.ErrClusterReplaced
	// ErrTooLarge reports a transaction past MaxTransactionBytes, MaxRowWriteBytes or a store's memory for notifications,
	// or a BatchGet past MaxBatchReadBytes or the limit of WithBatchReadLimit.
	ErrTooLarge = errors.New("request is too large")
	// ErrInvalidKey reports a malformed table, row or column.
	ErrInvalidKey = errors.New("invalid key")
	// ErrSnapshotTooOld reports a timestamp that garbage collection has passed.
	ErrSnapshotTooOld = errors.New("snapshot is too old")
	// ErrFutureTimestamp reports a timestamp that has not been allocated yet.
	ErrFutureTimestamp = errors.New("timestamp is in the future")
)

// IsTransient reports whether err comes from the state of the cluster and not
// from the call, so that the same call may succeed later.
func IsTransient(err error) bool {
	return errors.Is(err, ErrConflict) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnavailable) ||
		errors.Is(err, ErrUndetermined) || errors.Is(err, ErrSnapshotTooOld) || errors.Is(err, ErrIncompatibleCluster)
}

// maxPrintedKeys is how many of its Keys the message of a ConflictError has.
const maxPrintedKeys = 8

// ConflictError is an ErrConflict with its cause.
type ConflictError struct {
	// Keys has some of the cells that another transaction wrote or locked, from
	// each shard that had a conflict.
	Keys   []Key
	Reason string
}

func (e *ConflictError) Error() string {
	if len(e.Keys) == 0 {
		return fmt.Sprintf("%s: %s", ErrConflict, e.Reason)
	}
	return fmt.Sprintf("%s on %v: %s", ErrConflict, e.Keys[:min(len(e.Keys), maxPrintedKeys)], e.Reason)
}

// Is reports whether target is ErrConflict.
func (e *ConflictError) Is(target error) bool { return target == ErrConflict }

// UndeterminedError is an ErrUndetermined: the commit was sent, and no answer
// came before the context ended. Running the transaction again could apply it
// twice; call Settle first. The client repeats the commit in the background for a
// few seconds, so that its locks do not delay other transactions.
type UndeterminedError struct {
	// Cause is why the commit was not answered. It is not wrapped, so that the
	// error is never mistaken for one after which nothing was written.
	Cause  error
	commit *commit
}

func (e *UndeterminedError) Error() string { return fmt.Sprintf("%s: %s", ErrUndetermined, e.Cause) }

// Is reports whether target is ErrUndetermined.
func (e *UndeterminedError) Is(target error) bool { return target == ErrUndetermined }

// Settle repeats the commit at the primary row, and returns as Commit does: the
// commit timestamp, ErrConflict, or another *UndeterminedError. The cluster keeps the outcome
// for its retention period from when the commit was first sent, however old the transaction was.
func (e *UndeterminedError) Settle(ctx context.Context) (Timestamp, error) {
	return e.commit.decide(ctx)
}

// convertError turns a store's refusal into this package's error.
func convertError(err error) error {
	failure, isFailure := errors.AsType[*pb.Failure](err)
	switch {
	case !isFailure:
		return err
	case failure.Code == pb.Failure_CONFLICT:
		conflict := &ConflictError{Reason: failure.Message}
		for _, cell := range failure.Conflicts {
			conflict.Keys = append(conflict.Keys, decodeKey(cell.Row, cell.Column))
		}
		return conflict
	case failure.IsTooLarge && !failure.IsDiskFull:
		return fmt.Errorf("%w: %s", ErrTooLarge, failure.Message)
	case failure.IsTooLarge:
		return fmt.Errorf("%w: %s", ErrTooLargeForDisk, failure.Message)
	case failure.IsDiskFull:
		return fmt.Errorf("%w: %s", ErrDiskFull, failure.Message)
	case failure.Code == pb.Failure_OVERLOADED:
		return fmt.Errorf("%w: %s", ErrOverloaded, failure.Message)
	case failure.Code == pb.Failure_RESTORING:
		return fmt.Errorf("%w: %s", ErrUnavailable, failure.Message)
	case failure.Code == pb.Failure_TOO_OLD:
		return fmt.Errorf("%w: %s", ErrSnapshotTooOld, failure.Message)
	default:
		return errors.New(failure.Message)
	}
}
