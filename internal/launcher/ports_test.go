package launcher

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Failure: two clusters that start at once draw overlapping ports, which neither has bound yet.
func TestFoundPortsAreReservedButStayFreeForNodes(t *testing.T) {
	basePort, err := FindFreeBasePort(Config{})
	require.NoError(t, err)
	require.Error(t, reservePorts(basePort+3, 1))
	require.NoError(t, checkPortsFree(basePort, 4))
}
