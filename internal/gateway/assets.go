package gateway

import (
	"bytes"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/internal/api"
)

// contentSecurityPolicy lets a page load only the gateway's own files. Trusted
// Types without a policy make every API that parses markup throw.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

var (
	//go:embed openapi.yaml
	openAPIDocument []byte
	//go:embed console
	consoleFiles embed.FS
)

// mediaTypeByExtension replaces package mime, whose answers depend on the host.
var mediaTypeByExtension = map[string]string{".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}

// newAssetHandlers returns the handlers of the embedded files, by URL path.
func newAssetHandlers() map[string]http.Handler {
	handlers := map[string]http.Handler{"/openapi.yaml": newAssetHandler(openAPIDocument, "text/yaml")}
	// Embedded files cannot fail to be read.
	filePaths, _ := fs.Glob(consoleFiles, "console/*")
	for _, filePath := range filePaths {
		content, _ := consoleFiles.ReadFile(filePath)
		urlPath := strings.TrimSuffix("/"+filePath, "console/index.html")
		handlers[urlPath] = newAssetHandler(content, mediaTypeByExtension[path.Ext(filePath)])
	}
	return handlers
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
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Referrer-Policy", "same-origin")
		header.Set("Cache-Control", "no-cache")
		header.Set("ETag", entityTag)
		http.ServeContent(writer, incoming, "", time.Time{}, bytes.NewReader(content))
	})
}
