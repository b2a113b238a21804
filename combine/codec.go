package combine

import (
	"encoding/binary"
	"encoding/json"
	"slices"
)

// Codec converts between values and their stored form.
type Codec[Value any] interface {
	Encode(value Value) ([]byte, error)
	Decode(encoded []byte) (Value, error)
}

// JSON is the Codec of package encoding/json.
type JSON[Value any] struct{}

// Encode implements Codec.
func (JSON[Value]) Encode(value Value) ([]byte, error) { return json.Marshal(value) }

// Decode implements Codec.
func (JSON[Value]) Decode(encoded []byte) (value Value, err error) {
	err = json.Unmarshal(encoded, &value)
	return value, err
}

// NewSumQueue returns a queue that adds integers, and removes a key whose sum is zero.
// Unlike a counter, it can have an OnChange function.
func NewSumQueue(name string) Queue[int64] {
	return Queue[int64]{Name: name, Codec: JSON[int64]{}, Combine: func(values []int64) (sum int64, exists bool) {
		for _, value := range values {
			sum += value
		}
		return sum, sum != 0
	}}
}

// appendUpdate appends the lengths of key and encoded, and then both.
func appendUpdate(packed []byte, key string, encoded []byte) []byte {
	packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(len(key))), uint64(len(encoded)))
	return append(append(packed, key...), encoded...)
}

// cutUpdate inverts appendUpdate for the first update of packed.
func cutUpdate(packed []byte) (key string, encoded, rest []byte, isValid bool) {
	var lengths [2]int
	for index := range lengths {
		length, width := binary.Uvarint(packed)
		if width <= 0 || length > uint64(len(packed)) {
			return "", nil, nil, false
		}
		lengths[index], packed = int(length), packed[width:]
	}
	keyEnd, end := lengths[0], lengths[0]+lengths[1]
	if end > len(packed) {
		return "", nil, nil, false
	}
	return string(packed[:keyEnd]), slices.Clip(packed[keyEnd:end]), packed[end:], true
}
