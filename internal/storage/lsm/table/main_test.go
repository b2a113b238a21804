package table_test

import (
	"flag"
	"testing"
)

// TestMain fixes the default seed of property tests. -rapid.seed overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}
