// Package leadership is the handle through which the subsystems of a leading coordinator read and
// change the replicated state.
package leadership

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/base/nonce"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrNotLeader makes a caller try another coordinator.
var ErrNotLeader = status.Error(codes.Unavailable, "coordinator is not the leader")

// Config has what a Term needs of its node.
type Config struct {
	// ClusterID is that of the coordinators, which after a rebuild by v0.5.0 or earlier differs from that of the stores.
	ClusterID uint64
	Group     *multiraft.Group
	State     *metadata.State
	// Router reaches the stores.
	Router *routing.Router
	Logger *slog.Logger
	// Clock is the source of the milliseconds in timestamps.
	Clock func() time.Time
	// Fail stops the node.
	Fail func(error)
}

// Term is one Raft term in which this coordinator leads. It is safe for concurrent use.
type Term struct {
	Config
	// Context ends with the term.
	Context   context.Context
	Number    uint64
	StartTime time.Time
	// id is the pb.CoordinatorCommand.TermId of the term's commands.
	id uint64
}

// NewTerm returns a term that starts now, and ends with ctx.
func NewTerm(ctx context.Context, number uint64, config Config) *Term {
	return &Term{Config: config, Context: ctx, Number: number, StartTime: time.Now(), id: nonce.New()}
}

// IsNew reports whether a running store may not have sent a heartbeat in this term yet.
func (t *Term) IsNew() bool { return time.Since(t.StartTime) < timing.StoreSuspectTimeout }

// GetClockMilliseconds returns the Unix time of Clock.
func (t *Term) GetClockMilliseconds() uint64 { return uint64(max(t.Clock().UnixMilli(), 0)) }

// Propose replicates a command, and returns once it is applied here.
func (t *Term) Propose(command *pb.CoordinatorCommand) error {
	return t.ProposeWithAttachment(command, nil)
}

// ProposeWithAttachment is Propose with an attachment for metadata.State.Apply.
func (t *Term) ProposeWithAttachment(command *pb.CoordinatorCommand, attachment any) error {
	// Concatenated encodings merge, which leaves the caller's command unmodified.
	encoded := append(pb.MustMarshal(command), pb.MustMarshal(&pb.CoordinatorCommand{TermId: t.id})...)
	propose := t.Group.Propose
	if command.Commits != nil {
		// Only a leader reads the registry.
		propose = t.Group.ProposeLazily
	}
	if propose(t.Number, encoded, attachment) != nil {
		return ErrNotLeader
	}
	// Each response follows a confirmation that began after its result was computed. So a leader
	// that has resumed from a snapshot confirms nothing if it has forgotten a response.
	if t.State.GetMembership().ToleratesRollback() {
		return t.ConfirmTerm()
	}
	return nil
}

// ConfirmTerm returns once a quorum has confirmed, after the call, that the term lasts. State then has
// every command whose Propose had returned before the call, in any term.
func (t *Term) ConfirmTerm() error {
	if t.Group.ConfirmTerm(t.Number) != nil {
		return ErrNotLeader
	}
	return nil
}

// ConfirmLeadership is ConfirmTerm, and also waits until State has every command that was committed before the call.
func (t *Term) ConfirmLeadership() error {
	if t.Group.ConfirmLeadership(t.Number) != nil {
		return ErrNotLeader
	}
	return nil
}
