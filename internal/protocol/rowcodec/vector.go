package rowcodec

import "encoding/binary"

// Vector is the value of a counter or of one delta. Missing elements are zero,
// and sums wrap around on overflow.
type Vector []int64

// Add adds values element by element, and may modify v.
func (v Vector) Add(values []int64) Vector {
	for index, value := range values {
		v = v.addAt(index, value)
	}
	return v
}

// AddEncoded adds a vector encoded by AppendEncoded, and may modify v.
func (v Vector) AddEncoded(encoded []byte) Vector {
	for index := 0; ; index++ {
		value, width := binary.Varint(encoded)
		if width <= 0 {
			return v
		}
		v, encoded = v.addAt(index, value), encoded[width:]
	}
}

func (v Vector) addAt(index int, value int64) Vector {
	if index == len(v) {
		return append(v, value)
	}
	v[index] += value
	return v
}

// Trim returns v without its trailing zeros.
func (v Vector) Trim() Vector {
	for len(v) > 0 && v[len(v)-1] == 0 {
		v = v[:len(v)-1]
	}
	return v
}

// AppendEncoded appends v as signed varints. A zero vector appends nothing.
func (v Vector) AppendEncoded(buffer []byte) []byte {
	for _, value := range v.Trim() {
		buffer = binary.AppendVarint(buffer, value)
	}
	return buffer
}
