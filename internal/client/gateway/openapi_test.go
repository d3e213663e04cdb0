package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/errcode"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// node is any part of the OpenAPI file.
type node map[string]any

var document = func() (n node) { must.Do(json.Unmarshal(openAPI, &n)); return n }()

// at follows keys and references. It returns nil if one is missing.
func (n node) at(keys ...string) node {
	if ref, ok := n["$ref"].(string); ok {
		n = document.at(strings.Split(ref, "/")[1:]...)
	}
	if len(keys) == 0 {
		return n
	}
	child, _ := n[keys[0]].(map[string]any)
	return node(child).at(keys[1:]...)
}

func (n node) list(key string) []any { items, _ := n[key].([]any); return items }

func TestOpenAPIHasExactlyTheRoutesAndTheirParameters(t *testing.T) {
	var served, described []string
	for _, r := range routes {
		served = append(served, fmt.Sprint(r.method, r.path, r.query))
	}
	for path := range document.at("paths") {
		for method := range document.at("paths", path) {
			var query []string
			for _, p := range document.at("paths", path, method).list("parameters") {
				if p := node(p.(map[string]any)).at(); p["in"] == "query" {
					query = append(query, p["name"].(string))
				}
			}
			described = append(described, fmt.Sprint(strings.ToUpper(method), path, query))
		}
	}
	slices.Sort(served)
	slices.Sort(described)
	must.Equal(t, strings.Join(described, "\n"), strings.Join(served, "\n"))

	for _, ref := range regexp.MustCompile(`"#/[^"]*`).FindAll(openAPI, -1) {
		must.Equal(t, document.at(strings.Split(string(ref), "/")[1:]...) != nil, true)
	}
	for _, code := range errcode.All() {
		must.Equal(t, slices.Contains(document.at("components", "schemas", "Problem", "properties", "code").list("enum"), any(code)), true)
	}
}

// conforms requires a value to have its schema's required fields, and no others than it describes.
func conforms(t *testing.T, where string, value any, schema node) {
	if enum := schema.list("enum"); schema == nil || enum != nil && !slices.Contains(enum, value) {
		t.Errorf("%s: the OpenAPI file does not allow %v", where, value)
	}
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			conforms(t, where, item, schema.at("items"))
		}
	case map[string]any:
		for _, name := range schema.list("required") {
			if value[name.(string)] == nil {
				t.Errorf("%s lacks %s", where, name)
			}
		}
		for name, field := range value {
			conforms(t, where+"."+name, field, schema.at("properties", name))
		}
	}
}

func TestAnswersAreAsOpenAPISays(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	handler := newGateway(ctx, t, local.StartTest(t, local.Options{Nodes: 1}).AdminProfile())
	client, seen := handler.client, map[int]bool{}
	send := func(method, path, query, body string, headers ...string) {
		r, w := httptest.NewRequest(method, strings.Replace(path, objectSuffix, "a", 1)+query, strings.NewReader(body)), httptest.NewRecorder()
		for i := 0; i < len(headers); i += 2 {
			r.Header.Set(headers[i], headers[i+1])
		}
		handler.ServeHTTP(w, r)
		seen[w.Code] = true
		responses := document.at("paths", path, strings.ToLower(method), "responses")
		response := responses.at(fmt.Sprint(w.Code))
		if response == nil {
			response = responses.at("default")
		}
		var value any = w.Body.String()
		if w.Header().Get("Content-Type") == "application/json" {
			must.Do(json.Unmarshal(w.Body.Bytes(), &value))
		}
		conforms(t, fmt.Sprint(method, path, w.Code), value, response.at("content", w.Header().Get("Content-Type"), "schema"))
	}
	const object, key = "/v1/objects/{object}", "Idempotency-Key"
	newID := func() string { return must.Get(client.NewID(t.Context())).String() }
	id := newID()
	send("POST", "/v1/ids", "", "")
	send("PUT", object, "", "one", key, id)
	send("PUT", object, "", "other", key, id)
	send("PUT", object, "", "late", key, newID(), "If-Match", "0")
	send("PUT", object, "", "", key, newID())
	send("GET", object, "", "")
	send("GET", "/v1/objects", "", "")
	send("DELETE", object, "", "", key, newID())
	send("GET", object, "", "")
	send("GET", "/v1/watch", "?prefix=a", "")
	send("POST", "/v1/watch", "?from=now", "")
	send("POST", "/v1/watch", "", "no cursor")
	send("GET", "/v1/history/{object}", "", "")
	send("GET", "/v1/lookup/{object}", "?id="+newID(), "")
	send("POST", "/v1/resolve/{object}", "?id="+newID(), "")
	stop()
	send("PUT", object, "", "two", key, id)
	must.Equal(t, fmt.Sprint(slices.Sorted(maps.Keys(seen))), "[200 400 404 409 412 422 503]")
}
