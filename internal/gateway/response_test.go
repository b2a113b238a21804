package gateway

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func TestListResponsesEqualThoseOfTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		inlinks := api.InlinksResponse{Target: `"inlinks":[`, InlinkList: api.InlinkList{Inlinks: rapid.SliceOf(rapid.Make[api.Inlink]()).Draw(t, "inlinks")}}
		features := rapid.SliceOf(rapid.Make[linkindex.Features]()).Draw(t, "features")
		for _, pair := range [][2]any{
			{inlinks, inlinks},
			{api.TopResponse[api.LinkFeatures]{Results: convertItems(features, convertFeatures)}, api.TopResponse[linkindex.Features]{Results: features}},
		} {
			expected, err := json.Marshal(pair[0])
			require.NoError(t, err)
			actual, err := appendResponse(nil, pair[1])
			require.NoError(t, err)
			require.JSONEq(t, string(expected), string(actual))
		}
	})
}
