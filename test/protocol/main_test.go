// Package protocol_test drives transactions, garbage collection and observers one
// request at a time, to force the interleavings that their guards exist for.
package protocol_test

import (
	"flag"
	"os"
	"testing"
)

func TestMain(m *testing.M) {
	// The tests mostly wait for leases to expire, so the default of one for each
	// core is too low. A -parallel argument is parsed later, and overrides this.
	_ = flag.Set("test.parallel", "16")
	os.Exit(m.Run())
}
