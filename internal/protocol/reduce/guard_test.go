package reduce

import (
	"crypto/sha256"
	"iter"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test reducer panics on an argument or a page that equals invalidInput.
const (
	testReducerName = "panicking"
	invalidInput    = "invalid"
)

func init() {
	checkInput := func(input []byte) {
		if string(input) == invalidInput {
			panic("invalid input")
		}
	}
	RegisterFactory(testReducerName, func(argument []byte) (Function, error) {
		checkInput(argument)
		return func(pages iter.Seq[[]byte]) (result []byte, _ error) {
			for page := range pages {
				checkInput(page)
				result = append(result, page...)
			}
			return result, nil
		}, nil
	})
}

func getTestFunction(argument string) (Function, error) {
	hash := sha256.Sum256([]byte(argument))
	return new(Cache).GetFunction(testReducerName, hash[:], []byte(argument))
}

func TestPanicOfReducerFailsOnlyItsRequest(t *testing.T) {
	const expectedError = `reducer "panicking" panicked: invalid input`
	_, err := getTestFunction(invalidInput)
	require.EqualError(t, err, expectedError)

	reducePages, err := getTestFunction("")
	require.NoError(t, err)
	_, err = reducePages(slices.Values([][]byte{[]byte("a"), []byte(invalidInput)}))
	require.EqualError(t, err, expectedError)
	result, err := reducePages(slices.Values([][]byte{[]byte("a"), []byte("b")}))
	require.NoError(t, err)
	require.Equal(t, "ab", string(result))
}

// The store may hold a mutex, or have changed part of its state.
func TestPanicOfStoreDuringReductionIsNotRecovered(t *testing.T) {
	reducePages, err := getTestFunction("")
	require.NoError(t, err)
	require.PanicsWithValue(t, "invariant", func() {
		_, _ = reducePages(func(yield func([]byte) bool) {
			yield([]byte("a"))
			panic("invariant")
		})
	})
}
