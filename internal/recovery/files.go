package recovery

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// Reports and plans travel between machines as JSON, and each has a digest of its other fields.

// File is a *pb.StoreReport or a *pb.RecoveryPlan.
type File interface {
	proto.Message
	GetDigest() string
}

// computeDigest omits what JSON does not keep, and the warnings of a report, which name paths.
func computeDigest(file File) string {
	// Neither call fails for a message of proto3 with valid strings.
	known := file.ProtoReflect().New()
	encoded, _ := proto.Marshal(file)
	_ = proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, known.Interface())
	fields := known.Descriptor().Fields()
	known.Clear(fields.ByName("digest"))
	if warnings := fields.ByName("warnings"); warnings != nil {
		known.Clear(warnings)
	}
	encoded, _ = proto.MarshalOptions{Deterministic: true}.Marshal(known.Interface())
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// Encode returns file as one line of JSON.
func Encode(file File) ([]byte, error) {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(file)
	return append(encoded, '\n'), err
}

// Decode reverses Encode. It fails if the content has changed.
func Decode(encoded []byte, file File) error {
	if err := protojson.Unmarshal(encoded, file); err != nil {
		return err
	}
	if file.GetDigest() != computeDigest(file) {
		return errors.New("its digest does not match, so it is damaged or was edited")
	}
	return nil
}
