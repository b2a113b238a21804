package client

import (
	"math"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/routing"
)

var sampleToken = Token{timestamp: 471658920384921601, timelineID: routing.TimelineID{1, 2, 3, 15: 0xff}, kind: commitToken}

func TestTokenTextRoundTrips(t *testing.T) {
	for _, token := range []Token{{}, sampleToken, {timestamp: 1}, {timestamp: math.MaxUint64}} {
		parsed, err := ParseToken(token.String())
		require.NoError(t, err)
		require.Equal(t, token, parsed)
		require.Equal(t, token.String(), url.QueryEscape(token.String()))
	}
}

func TestModifiedTokenIsRejected(t *testing.T) {
	text := sampleToken.String()
	for index := range len(text) {
		_, err := ParseToken(text[:index])
		require.Error(t, err, "the first %d bytes", index)
		for _, character := range "019AQaz-_. " {
			if modified := text[:index] + string(character) + text[index+1:]; modified != text {
				_, err := ParseToken(modified)
				require.Error(t, err, modified)
			}
		}
	}
	_, err := ParseToken(sampleToken.Timestamp().String())
	require.ErrorIs(t, err, ErrBareTimestamp)
}
