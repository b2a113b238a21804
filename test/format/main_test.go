package format

import (
	"testing"

	"github.com/cutwater/cutwater/test/environment"
)

func TestMain(m *testing.M) {
	environment.ClearClientVariables()
	m.Run()
}
