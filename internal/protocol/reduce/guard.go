package reduce

import (
	"fmt"
	"iter"
	"log/slog"
	"runtime/debug"
)

// newGuardedFunction turns the panics of a reducer into errors. A reducer only reads, so it
// leaves no state half-changed, while a crash would repeat on each replica of the same rows.
// A panic of the store's own code that supplies the pages still ends the process.
func newGuardedFunction(name string, argument []byte) (_ Function, err error) {
	defer func() { err = convertPanic(name, recover(), err) }()
	reducePages, err := factoryByName[name](argument)
	return func(pages iter.Seq[[]byte]) (_ []byte, err error) {
		isInStore := false
		defer func() {
			if !isInStore {
				err = convertPanic(name, recover(), err)
			}
		}()
		return reducePages(func(yield func([]byte) bool) {
			isInStore = true
			pages(func(page []byte) bool {
				isInStore = false
				continues := yield(page)
				isInStore = true
				return continues
			})
			isInStore = false
		})
	}, err
}

// convertPanic returns err if value, the result of recover, is nil.
func convertPanic(name string, value any, err error) error {
	if value == nil {
		return err
	}
	slog.Error("reducer panicked", "reducer", name, "panic", value, "stack", string(debug.Stack()))
	return fmt.Errorf("reducer %q panicked: %v", name, value)
}
