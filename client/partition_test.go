package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

func TestPartitionTextCountsFromOne(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]client.Partition{
		"1/1":   {},
		"1/16":  {Index: 0, Count: 16},
		"16/16": {Index: 15, Count: 16},
	} {
		var partition client.Partition
		require.NoError(t, partition.UnmarshalText([]byte(text)))
		require.Equal(t, expected, partition)
		encoded, err := partition.MarshalText()
		require.NoError(t, err)
		require.Equal(t, text, string(encoded))
	}
}

func TestParsePartitionRejectsInvalidText(t *testing.T) {
	t.Parallel()
	for _, text := range []string{"0/1", "0/16", "17/16", "-1/16", "1/0", "3", "a/b", "1/2/3", ""} {
		_, err := client.ParsePartition(text, 16)
		require.ErrorContains(t, err, "I from 1 to N", text)
	}
	_, err := client.ParsePartition("1/17", 16)
	require.ErrorContains(t, err, "N at most 16")
}
