// Package gateway serves the library's calls as HTTP and JSON, to programs on the same machine.
//
// It decides nothing. Each request is one call of the library, and the status follows from that call's result
// (respond.go). No verdict depends on its own state, so a request can be sent again to any gateway, at any time.
// guard.go, listen.go and certificate.go say who may use it.
package gateway

import (
	"context"
	_ "embed"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// maxHeldBytes bounds the contents of the reads and writes that are under way. Later ones wait.
const maxHeldBytes = 64 << 20

//go:embed openapi.json
var openAPI []byte

// objectSuffix ends the path of a route that goes on with an object's name.
const objectSuffix = "{object}"

// route is an operation of openapi.json.
type route struct {
	method, path string
	// query names the parameters that it takes. Any other is refused, since a misspelt one would change the meaning.
	query  []string
	handle func(*gateway, *request) error
}

var routes = []route{
	{http.MethodPost, "/v1/ids", nil, (*gateway).newID},
	{http.MethodPut, "/v1/objects/{object}", []string{"allow_empty"}, (*gateway).put},
	{http.MethodDelete, "/v1/objects/{object}", nil, (*gateway).delete},
	{http.MethodGet, "/v1/objects/{object}", []string{"version"}, (*gateway).get},
	{http.MethodGet, "/v1/objects", []string{"prefix", "after", "limit"}, (*gateway).list},
	{http.MethodGet, "/v1/history/{object}", []string{"from", "limit"}, (*gateway).history},
	{http.MethodGet, "/v1/watch", []string{"prefix", "from", "wait", "cursor"}, (*gateway).watch},
	{http.MethodPost, "/v1/watch", []string{"prefix", "from", "wait"}, (*gateway).watch},
	{http.MethodGet, "/v1/lookup/{object}", []string{"id"}, (*gateway).lookup},
	{http.MethodPost, "/v1/resolve/{object}", []string{"id", "creation"}, (*gateway).resolve},
	{http.MethodPost, "/v1/acknowledge/{object}", nil, (*gateway).acknowledge},
	{http.MethodGet, "/openapi.json", nil, (*gateway).describe},
}

type gateway struct {
	client  *ledgerlock.Client
	state   *intent.Directory // This is the client's.
	ctx     context.Context
	timeout time.Duration
	held    *semaphore.Weighted
	// gathering counts the watches whose answers are being made.
	gathering *semaphore.Weighted
	ids       recentIDs
	// listingsLoss is the last loss that a listing has reported, until it is acknowledged.
	listingsLoss atomic.Pointer[ledgerlock.LossError]
}

// request is one that has found its route.
type request struct {
	*http.Request
	w      http.ResponseWriter
	ctx    context.Context
	object string
	query  url.Values
}

// newHandler gives each call so long to end, and ends them all with ctx.
func newHandler(ctx context.Context, client *ledgerlock.Client, state *intent.Directory, timeout time.Duration) http.Handler {
	return &gateway{
		client: client, state: state, ctx: ctx, timeout: timeout,
		held: semaphore.NewWeighted(maxHeldBytes), gathering: semaphore.NewWeighted(maxGathering),
	}
}

// ServeHTTP lets a call go on if its caller leaves. A write then still gets its verdict, and leaves no intent behind.
func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeoutCause(g.ctx, g.timeout, fmt.Errorf("timed out after %s", g.timeout))
	defer cancel()
	if err := g.dispatch(&request{Request: r, w: w, ctx: ctx}); err != nil {
		writeError(w, err)
	}
}

// hold waits until the gateway may hold so many more bytes of contents.
func (g *gateway) hold(r *request, size int64) error {
	if err := g.held.Acquire(r.ctx, size); err != nil {
		return fmt.Errorf("the gateway is busy: %w", context.Cause(r.ctx))
	}
	return nil
}

// dispatch does without http.ServeMux, which would redirect a write for "a//b" or "a/../b" to another object.
func (g *gateway) dispatch(r *request) error {
	var allowed []string
	for _, route := range routes {
		start, takesObject := strings.CutSuffix(route.path, objectSuffix)
		object, found := strings.CutPrefix(r.URL.Path, start)
		if !found || !takesObject && object != "" {
			continue
		}
		methods := []string{route.method}
		if route.method == http.MethodGet {
			methods = append(methods, http.MethodHead) // The server leaves the body out.
		}
		if !slices.Contains(methods, r.Method) {
			allowed = append(allowed, methods...)
			continue
		}
		if err := proof.CheckObject(object); takesObject && err != nil {
			return badRequest("%v", err)
		}
		r.object = object
		if err := r.parseQuery(route.query); err != nil {
			return err
		}
		return route.handle(g, r)
	}
	if len(allowed) == 0 {
		return refusal{http.StatusNotFound, "no_route", "there is no such path: GET /openapi.json lists them"}
	}
	r.w.Header().Set("Allow", strings.Join(allowed, ", "))
	return refusal{http.StatusMethodNotAllowed, "no_route", "this path takes " + strings.Join(allowed, ", ")}
}

func (r *request) parseQuery(known []string) (err error) {
	if r.query, err = url.ParseQuery(r.URL.RawQuery); err != nil {
		return badRequest("the query: %v", err)
	}
	if r.URL.ForceQuery {
		return badRequest("the path ends in ?, which is %%3F in an object's name")
	}
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		if !slices.Contains(known, name) || len(r.query[name]) > 1 {
			return badRequest("the parameter %.100q is unknown or repeated. In an object's name, ? is %%3F", name)
		}
	}
	return nil
}

func (g *gateway) describe(r *request) error {
	r.w.Header().Set("Content-Type", "application/json")
	_, _ = r.w.Write(openAPI) // The caller may have left.
	return nil
}
