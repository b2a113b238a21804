// Package transfer carries HTTP requests and responses intact through reverse proxies,
// which may truncate a body without an error, drop trailers, close a silent connection
// and refuse a large request. Transport is the client's side. ServeResponse and Uploads
// are the server's.
//
// A response is sent in frames, each with a checksum of the response so far. The frames carry the
// status, headers, body and trailers, with keep-alives in between and an end marker.
//
// A gateway that gets the first part of a large body keeps it in memory. The client repeats each
// further part until the proxy selects that gateway, which verifies the checksum of the whole body
// before it uses any of it. With N gateways, such a body costs about N times its size in traffic.
package transfer
