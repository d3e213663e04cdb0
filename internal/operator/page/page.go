// Package page is the status page. It runs on an admin's machine, as an ordinary client, so no node has
// a web port for it, and every verdict that it shows has been verified.
//
// It can only read: Cluster has no other method. It is served on loopback, under a random path, so that
// neither other users of the machine nor other sites in the browser can reach it.
package page

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"html/template"
	"net/http"
	"strings"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/shared/web"
)

// Cluster is all that the page asks of an admin's client.
type Cluster interface {
	Status(ctx context.Context) (*admin.Status, error)
	Lookup(ctx context.Context, object string, id ledgerlock.ID) (ledgerlock.Verdict, error)
	RecentRollouts(ctx context.Context, prefix string, limit int) ([]ledgerlock.BegunRollout, error)
	ShowRollout(ctx context.Context, q ledgerlock.RolloutQuery) (ledgerlock.RolloutReport, error)
	FleetStatus(ctx context.Context, q ledgerlock.FleetQuery, each func(ledgerlock.Appliance)) error
	// Files describes an object's head.
	Files(ctx context.Context, object string) (ledgerlock.Version, approval.Summary, error)
}

// Through returns the cluster of an admin's client.
func Through(c *ledgerlock.Client) Cluster { return Checking(c, new(approval.Checker)) }

// Checking is Through for a page that has roots to check approvals with.
func Checking(c *ledgerlock.Client, approvals *approval.Checker) Cluster { return client{c, approvals} }

type client struct {
	*ledgerlock.Client
	approvals *approval.Checker
}

func (c client) Files(ctx context.Context, object string) (ledgerlock.Version, approval.Summary, error) {
	value, err := c.Get(ctx, object)
	if err != nil {
		return 0, approval.Summary{}, err
	}
	return value.Head().Version, c.approvals.Summarize(object, value.Contents), nil
}

func (c client) Status(ctx context.Context) (*admin.Status, error) { return c.Admin().Status(ctx) }

//go:embed files
var files embed.FS

// Serve serves the page on a loopback address until the server is closed. The server's URL is the page's, and is a secret.
func Serve(address string, cluster Cluster) (*web.Server, error) {
	layout, err := template.New("page.html").Funcs(formats).ParseFS(files, "files/page.html")
	if err != nil {
		return nil, err
	}
	p, secret := &page{cluster: cluster, layout: layout}, rand.Text()
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{secret}/{$}", p.show)
	mux.HandleFunc("GET /{secret}/verdict.json", p.download)
	for _, name := range []string{"page.css", "page.js", "icon.svg"} {
		mux.HandleFunc("GET /{secret}/"+name, func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, files, "files/"+name) })
	}
	server, err := web.ServeLoopback(address, guard(secret, mux))
	if err == nil {
		server.URL += "/" + secret + "/"
	}
	return server, err
}

func guard(secret string, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h.Set("Content-Security-Policy", "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "+
			"connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Cache-Control", "no-store")
		given, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 0 {
			http.Error(w, "Open the whole address that ledgerlock printed. It is new at each start.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

type page struct {
	cluster  Cluster
	layout   *template.Template
	history  history
	rollouts background[choice, rolloutView]
	fleets   background[fleetChoice, fleetView]
}

func (p *page) show(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	v := newView(p.history.refresh(p.cluster), query.Get("filter"))
	rollout, appliances := choiceOf(query), fleetChoiceOf(query)
	v.Rollout, v.Fleet = p.rollouts.refresh(p.cluster, rollout), p.fleets.refresh(p.cluster, appliances)
	v.Rollout.Chosen, v.Fleet.Chosen = rollout, appliances
	whole := v.Fleet
	if appliances.Prefix != "" {
		whole = p.fleets.refresh(p.cluster, fleetChoice{})
	}
	v.coverFleet(whole)
	if query.Has("id") {
		v.Lookup = lookUp(r.Context(), p.cluster, query)
	}
	if query.Has("files") {
		v.Files = filesOf(r.Context(), p.cluster, query.Get("files"))
	}
	var html bytes.Buffer
	if err := p.layout.Execute(&html, v); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = html.WriteTo(w) // The browser may have left.
}

// download gives a verdict with its proof, for "ledgerlock verify".
func (p *page) download(w http.ResponseWriter, r *http.Request) {
	found := lookUp(r.Context(), p.cluster, r.URL.Query())
	if found.Verdict.Outcome == ledgerlock.Unknown {
		http.Error(w, found.Title+". "+found.Detail, http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Disposition", `attachment; filename="`+found.Verdict.ID.String()+`.json"`)
	_ = json.NewEncoder(w).Encode(found.Verdict) // The browser may have left.
}
