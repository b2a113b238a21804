package security

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
)

// ProtectMonitoring returns the listener and the handler with which a node serves
// its monitoring routes. On loopback they use clear text. Elsewhere they use TLS,
// unless nodeTLS is nil.
func ProtectMonitoring(listener net.Listener, routes http.Handler, nodeTLS *tls.Config) (net.Listener, http.Handler) {
	checkAccess := func(*http.Request) error { return nil }
	if IsLoopback(listener.Addr().String()) {
		checkAccess = CheckLoopbackHost
	} else if nodeTLS != nil {
		config := nodeTLS.Clone()
		config.ClientAuth, config.VerifyConnection = tls.VerifyClientCertIfGiven, nil
		listener, checkAccess = tls.NewListener(listener, config), checkMonitoringCertificate
	}
	return listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := cmp.Or(checkAccess(request), CheckOrigin(request)); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		routes.ServeHTTP(writer, request)
	})
}

// checkMonitoringCertificate requires a node's certificate for every path that it does not list.
func checkMonitoringCertificate(request *http.Request) error {
	name := NodeName
	switch request.URL.Path {
	case "/healthz", "/readyz":
		return nil
	case "/metrics":
		name = MonitorName
	}
	if hasPeerName(request.TLS, name) || hasPeerName(request.TLS, NodeName) {
		return nil
	}
	return fmt.Errorf("this path needs a client certificate for %s", name)
}
