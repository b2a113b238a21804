package gateway

import (
	"bytes"
	_ "embed"
	"fmt"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// newAssetHandlers returns the handlers of the embedded files, by URL path.
func newAssetHandlers() map[string]http.Handler {
	return map[string]http.Handler{"/openapi.yaml": newAssetHandler(openAPIDocument, "text/yaml")}
}

func newAssetHandler(content []byte, mediaType string) http.Handler {
	entityTag := fmt.Sprintf(`"%x"`, xxh3.Hash(content))
	return http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		header := writer.Header()
		if incoming.Method != http.MethodGet && incoming.Method != http.MethodHead {
			header.Set("Allow", "GET, HEAD")
			writeError(writer, newError(api.CodeMethodNotAllowed, "%s takes method GET, not %s; /openapi.yaml lists the endpoints", incoming.URL.Path, incoming.Method))
			return
		}
		header.Set("Content-Type", mediaType+"; charset=utf-8")
		header.Set("Cache-Control", "no-cache")
		header.Set("ETag", entityTag)
		http.ServeContent(writer, incoming, "", time.Time{}, bytes.NewReader(content))
	})
}
