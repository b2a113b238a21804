// Package security creates and loads the certificates and tokens of a cluster,
// and decides which HTTP requests may proceed. docs/operations/security.md is the reference.
//
// A web page that the operator visits cannot reach a gateway or a monitoring listener. Cross-origin
// requests are rejected by Sec-Fetch-Site or Origin, for every method, and no response has CORS
// headers. Against DNS rebinding, a loopback listener without TLS accepts only localhost and
// loopback addresses as Host. The nodes' other ports require a greeting that no browser can send.
package security
