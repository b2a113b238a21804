package gateway

import (
	"net/http"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/network/socket"
)

// accessPolicy decides which requests a gateway serves.
type accessPolicy struct {
	// tokens is nil if the gateway has no TLS. Every request then has every scope.
	tokens     *security.Tokens
	isLoopback bool
}

// checkHost refuses DNS rebinding. A gateway with tokens accepts any Host, as a
// proxy may send it: a rebound page has neither a token nor a matching certificate.
func (p accessPolicy) checkHost(incoming *http.Request) error {
	if p.isLoopback && p.tokens == nil {
		return security.CheckLoopbackHost(incoming)
	}
	return nil
}

// checkScope returns the refusal of a request whose token does not grant required.
// A connection that has had a valid token is no longer closed in favor of new ones.
func (p accessPolicy) checkScope(incoming *request, required security.Scope) *api.Error {
	granted := security.ScopeAdmin
	if p.tokens != nil {
		granted, incoming.tokenName = p.tokens.FindToken(incoming.Request)
	}
	if granted > security.ScopePublic {
		socket.ProtectConnection(incoming.Context())
	} else {
		socket.MarkConnectionAnonymous(incoming.Context())
	}
	incoming.grantedScope = granted
	if granted >= required {
		return nil
	}
	if granted > security.ScopePublic {
		return newError(api.CodeForbidden, "the request needs scope %s, and its token has scope %s", required, granted)
	}
	incoming.writer.Header().Set("WWW-Authenticate", `Bearer realm="cutwater"`)
	if incoming.Header.Get("Authorization") != "" {
		return newError(api.CodeUnauthorized, "header Authorization has no bearer token that this gateway knows")
	}
	return newError(api.CodeUnauthorized, "the request needs a token of scope %s in header Authorization", required)
}
