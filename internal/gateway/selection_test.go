package gateway

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func TestDomainFilterRejectsHostAndNamesItsDomain(t *testing.T) {
	t.Parallel()
	gateway, _ := startSystem(t)
	gateway.indexLines(formatLine("https://www.a.co.uk/", 1, `"links":["https://shop.a.co.uk/"]`))
	for _, target := range []string{
		"/v1/top/urls?domain=",
		"/v1/export?domain=",
		"/v1/changes?until=now&domain=",
		"/v1/inlinks?url=https://b.com/&source_domain=",
		"/v1/inlinks?url=https://b.com/&follow_redirects=true&source_domain=",
	} {
		refusal := gateway.requireRefusal(api.CodeInvalidRequest, http.MethodGet, target+"WWW.a.co.uk", "")
		require.Contains(t, refusal.Message, `"www.a.co.uk", a host in the domain "a.co.uk"`, target)
		for _, domain := range []string{"A.co.uk", "co.uk", "192.0.2.7", "one.github.io"} {
			statusCode, body := gateway.sendRaw(http.MethodGet, target+domain, "")
			require.Equal(t, http.StatusOK, statusCode, body)
		}
	}
}
