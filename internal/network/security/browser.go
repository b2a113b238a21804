package security

import (
	"fmt"
	"net/http"
)

// CheckLoopbackHost refuses a request that reached a loopback listener through DNS
// rebinding: a browser then treats it as same-origin, but sends the page's Host.
func CheckLoopbackHost(request *http.Request) error {
	if !IsLoopback(request.Host) {
		return fmt.Errorf("header Host is %.200q, but a listener on a loopback address accepts only localhost and loopback addresses", request.Host)
	}
	return nil
}

// CheckOrigin refuses a request that a page of another origin made a browser send.
func CheckOrigin(request *http.Request) error {
	// CrossOriginProtection exempts GET, but a GET can start an export or a profile.
	asPost := *request
	asPost.Method = http.MethodPost
	return new(http.CrossOriginProtection).Check(&asPost)
}
