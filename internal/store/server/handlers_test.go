package server

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestEveryRequestTypeHasAHandler(t *testing.T) {
	t.Parallel()
	fields := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for index := range fields.Len() {
		request := &pb.Request{}
		message := request.ProtoReflect()
		message.Set(fields.Get(index), message.NewField(fields.Get(index)))
		h, exists := handlers[reflect.TypeOf(request.Body)]
		require.True(t, exists, "%T has no handler", request.Body)
		require.Equal(t, h.scope == scopeWrite, h.serve == nil, "the handler of %T", request.Body)
	}
}
