// Package reduce connects the functions that applications run over rows with the stores
// that hold the rows. A store can run the functions that are linked into its binary.
package reduce

import (
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"sync"
)

// Function computes a result from pages, each an encoded rowcodec.Batch that is valid until
// the next. It may stop after any page, and must be safe for concurrent use.
type Function func(pages iter.Seq[[]byte]) ([]byte, error)

// Factory returns the Function for an argument.
type Factory func(argument []byte) (Function, error)

// factoryByName is written only during package initialization.
var factoryByName = map[string]Factory{}

// RegisterFactory must be called during package initialization, once for each name.
func RegisterFactory(name string, factory Factory) {
	if IsRegistered(name) {
		panic("reducer " + name + " is registered twice")
	}
	factoryByName[name] = factory
}

// IsRegistered reports whether this binary has a factory with that name.
func IsRegistered(name string) bool { return factoryByName[name] != nil }

// ErrArgumentMissing reports that the caller must send the argument along with its hash.
var ErrArgumentMissing = errors.New("the argument of the reducer is not cached")

// cacheCapacity exceeds the number of reductions that are expected to run at once.
const cacheCapacity = 8

// Cache holds the functions of recent arguments, so that a large argument is sent and
// parsed once for all the requests of a reduction. The zero value is empty.
type Cache struct {
	mutex   sync.Mutex
	entries []cacheEntry
}

type cacheEntry struct {
	name, argumentHash string
	getFunction        func() (Function, error)
}

// GetFunction returns the function of a registered name. argument is ignored unless
// argumentHash is its SHA-256.
func (c *Cache) GetFunction(name string, argumentHash, argument []byte) (Function, error) {
	return c.findOrAddEntry(name, string(argumentHash), argument)()
}

func (c *Cache) findOrAddEntry(name, argumentHash string, argument []byte) func() (Function, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.entries {
		if entry.name == name && entry.argumentHash == argumentHash {
			return entry.getFunction
		}
	}
	if actualHash := sha256.Sum256(argument); string(actualHash[:]) != argumentHash {
		return func() (Function, error) { return nil, ErrArgumentMissing }
	}
	argument = slices.Clone(argument)
	entry := cacheEntry{name, argumentHash, sync.OnceValues(func() (Function, error) { return newGuardedFunction(name, argument) })}
	c.entries = append(c.entries[max(0, len(c.entries)+1-cacheCapacity):], entry)
	return entry.getFunction
}
