package gateway

import (
	"bytes"
	"context"
	"encoding"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/gorillamux"
	"github.com/stretchr/testify/require"
)

const jsonLinesMediaType = "application/jsonl"

var loadDocumentOnce = sync.OnceValues(func() (*openapi3.T, error) {
	openapi3filter.RegisterBodyDecoder(jsonLinesMediaType, decodeJSONLines)
	document, err := openapi3.NewLoader().LoadFromData(openAPIDocument)
	if err != nil {
		return nil, err
	}
	return document, document.Validate(context.Background())
})

func loadDocument(t *testing.T) *openapi3.T {
	t.Helper()
	document, err := loadDocumentOnce()
	require.NoError(t, err)
	return document
}

func decodeJSONLines(body io.Reader, _ http.Header, _ *openapi3.SchemaRef, _ openapi3filter.EncodingFn) (any, error) {
	lines := []any{}
	for decoder := json.NewDecoder(body); decoder.More(); {
		var line any
		if err := decoder.Decode(&line); err != nil {
			return nil, err
		}
		lines = append(lines, line)
	}
	return lines, nil
}

func findOperation(t *testing.T, request *http.Request) (*routers.Route, map[string]string, error) {
	t.Helper()
	router, err := gorillamux.NewRouter(loadDocument(t))
	require.NoError(t, err)
	return router.FindRoute(request)
}

// validateExchange returns an error if the document forbids response, or forbids a
// request that the gateway accepted. A body without Content-Type is not checked.
func validateExchange(t *testing.T, request *http.Request, response *http.Response, responseBody []byte) error {
	t.Helper()
	route, pathParameters, err := findOperation(t, request)
	if err != nil {
		if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusMethodNotAllowed {
			return nil
		}
		return err
	}
	options := &openapi3filter.Options{
		AuthenticationFunc:    openapi3filter.NoopAuthenticationFunc,
		IncludeResponseStatus: true, SkipSettingDefaults: true, ExcludeRequestBody: request.Header.Get("Content-Type") == "",
	}
	input := &openapi3filter.RequestValidationInput{Request: request, PathParams: pathParameters, Route: route, Options: options}
	if response.StatusCode == http.StatusOK {
		request.Body, err = request.GetBody()
		require.NoError(t, err)
		if err := openapi3filter.ValidateRequest(t.Context(), input); err != nil {
			return err
		}
	}
	return openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Status: response.StatusCode, Header: response.Header,
		Body: io.NopCloser(bytes.NewReader(responseBody)), Options: options,
	})
}

// listSchemaFields and listTypeFields flatten a JSON value to lines such as
// ".results[].count? integer", in which "?" marks an optional field and "{}" the
// values of a map.
func listSchemaFields(path string, schema *openapi3.Schema) (fields []string) {
	switch {
	case schema.Type.Is("null"):
		return nil
	case schema.Type.Is("array"):
		return listSchemaFields(path+"[]", schema.Items.Value)
	case schema.AdditionalProperties.Schema != nil:
		return listSchemaFields(path+"{}", schema.AdditionalProperties.Schema.Value)
	case schema.Type != nil && !schema.Type.Is("object"):
		return []string{path + " " + schema.Type.Slice()[0]}
	}
	for _, part := range slices.Concat(schema.AllOf, schema.OneOf) {
		fields = append(fields, listSchemaFields(path, part.Value)...)
	}
	for _, name := range slices.Sorted(maps.Keys(schema.Properties)) {
		fields = append(fields, listSchemaFields(formatFieldPath(path, name, !slices.Contains(schema.Required, name)), schema.Properties[name].Value)...)
	}
	return fields
}

func listTypeFields(path string, goType reflect.Type) (fields []string) {
	switch kind := goType.Kind(); {
	case kind == reflect.String || goType == reflect.TypeFor[[]byte]() || goType.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		return []string{path + " string"}
	case kind == reflect.Pointer:
		return listTypeFields(path, goType.Elem())
	case kind == reflect.Slice:
		return listTypeFields(path+"[]", goType.Elem())
	case kind == reflect.Map:
		return listTypeFields(path+"{}", goType.Elem())
	case kind == reflect.Bool:
		return []string{path + " boolean"}
	case kind == reflect.Float64:
		return []string{path + " number"}
	case kind != reflect.Struct:
		return []string{path + " integer"}
	}
	for field := range goType.Fields() {
		switch name, options, _ := strings.Cut(field.Tag.Get("json"), ","); {
		case field.Anonymous && name == "":
			fields = append(fields, listTypeFields(path, field.Type)...)
		case name != "-" && field.IsExported():
			fields = append(fields, listTypeFields(formatFieldPath(path, name, strings.Contains(options, "omit")), field.Type)...)
		}
	}
	return fields
}

func formatFieldPath(path, name string, isOptional bool) string {
	if isOptional {
		name += "?"
	}
	return path + "." + name
}
