package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cutwater/cutwater/proto/pb"
)

// A field that applier.copyState omits would be reset by every run of entries.
func TestApplierStartsFromEveryFieldOfTheState(t *testing.T) {
	fields := new(pb.ShardState).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, state := fields.Get(index), &pb.ShardState{}
		message := state.ProtoReflect()
		switch {
		case field.IsList() && field.Message() != nil:
			message.Mutable(field).List().AppendMutable()
		case field.Message() != nil && !field.IsMap():
			message.Mutable(field)
		case field.Kind() == protoreflect.Uint64Kind, field.Kind() == protoreflect.Fixed64Kind:
			message.Set(field, protoreflect.ValueOfUint64(1))
		case field.Kind() == protoreflect.Uint32Kind:
			message.Set(field, protoreflect.ValueOfUint32(1))
		}
		require.True(t, message.Has(field), "the test has no value for the type of %s", field.Name())

		a := &applier{Replica: &Replica{}}
		a.Replica.state.Store(state)
		a.copyState()
		require.True(t, state.EqualVT(a.state), "copyState does not copy %s", field.Name())
	}
}
