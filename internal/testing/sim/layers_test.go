package sim

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/ledgerlock/ledgerlock"

// layers are the packages that run in the simulator, from the bottom. Each may import only those of
// lower rows, and only its own side's or the shared ones. So the library pulls in no server code.
var (
	shared = under("shared", [][]string{{"blob", "compression", "host", "keycommand", "label", "pb", "pki"}, {"clock", "datagram", "meter", "proof", "transport"}, {"register", "seal"}, {"adminlog"}})
	server = under("server", [][]string{
		{"anchor/quorum", "anchoradmin", "health"}, {"accesslog", "anchor", "background", "backup", "quota", "store/pebblefs", "wal"}, {"anchoredlog", "store"}, {"scrub"}, {"control", "ledger", "replica"}, {"nodeenv"}, {"access"}, {"call"}, {"frontend"},
		{"reach"}, {"cluster", "notice", "peer", "watch"}, {"session"}, {"adminapi", "contact", "issuer", "redact", "resume", "route", "tickets", "turns"}, {"shard"}, {"hosting"}, {"node"},
	})
	client = append(under("client", [][]string{{"knowledge", "strictjson", "tpm", "turn"}, {"intent", "link", "profile"}, {"envelope", "manage"}, {"approval"}, {"fleet", "listing", "records", "renewal"}, {"setup"}}), []string{adminLibrary}, []string{library})
)

// The public packages, from internal/.
const library, adminLibrary = "..", "../admin"

// under turns the names of a group's packages into their paths from internal/.
func under(group string, rows [][]string) [][]string {
	for _, row := range rows {
		for i, name := range row {
			row[i] = path.Join(group, name)
		}
	}
	return rows
}

// boundary is the files that stand between the simulated code and the real machine.
var boundary = []string{
	"shared/host/real.go", "shared/host/demand.go", "shared/transport/tls.go", "shared/transport/corked.go", "shared/transport/expiry.go",
	"shared/transport/admission.go", "shared/transport/applicant.go", "shared/transport/handshake.go", "shared/keycommand/keycommand.go",
	"shared/transport/balancer.go", "shared/transport/limiter.go", "shared/transport/listener.go", "shared/transport/proxy.go", "shared/transport/sockets.go",
	"shared/transport/port_linux.go", "shared/host/path_tags.go", "client/tpm/open_unix.go",
}

// banned is what would let time or the scheduler into a run, other than through the Runtime.
var banned = []string{
	"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.NewTimer", "time.NewTicker", "time.Tick",
	"context.WithTimeout", "context.WithTimeoutCause", "context.WithDeadline", "context.WithDeadlineCause", "context.AfterFunc",
	"sync.WaitGroup", "sync.Cond", "sync.NewCond",
}

// eachFile parses a package of internal/, without its tests.
func eachFile(t *testing.T, name string, visit func(file string, syntax *ast.File, positions *token.FileSet)) {
	files, _ := filepath.Glob(filepath.Join("../..", name, "*.go"))
	if len(files) == 0 {
		t.Fatalf("there is no package %s", name)
	}
	for _, file := range files {
		if strings.HasSuffix(file, "_test.go") {
			continue
		}
		positions := token.NewFileSet()
		syntax, err := parser.ParseFile(positions, file, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		visit(path.Join(name, filepath.Base(file)), syntax, positions)
	}
}

func TestSimulatedCodeUsesOnlyTheRuntime(t *testing.T) {
	for _, name := range slices.Concat(slices.Concat(shared, server, client)...) {
		eachFile(t, name, func(file string, syntax *ast.File, positions *token.FileSet) {
			ast.Inspect(syntax, func(n ast.Node) bool {
				var found string
				switch n := n.(type) {
				case *ast.GoStmt:
					found = "a go statement"
				case *ast.ChanType, *ast.SelectStmt, *ast.SendStmt:
					found = "a channel"
				case *ast.UnaryExpr:
					if n.Op == token.ARROW {
						found = "a channel"
					}
				case *ast.ImportSpec:
					if strings.HasPrefix(n.Path.Value, `"math/rand`) {
						found = "math/rand"
					}
				case *ast.SelectorExpr:
					if pkg, ok := n.X.(*ast.Ident); ok && slices.Contains(banned, pkg.Name+"."+n.Sel.Name) {
						found = pkg.Name + "." + n.Sel.Name
					}
				}
				// The store waits for Pebble's flush, which needs no other task.
				if found != "" && !slices.Contains(boundary, file) && (file != "server/store/db.go" || found != "a channel") {
					t.Errorf("%s: %s would make a seed's run differ; use the host.Runtime", positions.Position(n.Pos()), found)
				}
				return true
			})
		})
	}
}

func TestImportsPointDownward(t *testing.T) {
	for _, side := range [][][]string{server, client} {
		var below []string
		for row, names := range slices.Concat(shared, side) {
			isServer := row >= len(shared) && &side[0] == &server[0]
			for _, name := range names {
				eachFile(t, name, func(file string, syntax *ast.File, _ *token.FileSet) {
					for _, spec := range syntax.Imports {
						imported, _ := strconv.Unquote(spec.Path.Value)
						own := strings.HasPrefix(imported, module)
						heavy := strings.Contains(imported, "/pebble") || strings.Contains(imported, "/raft")
						relative, _ := filepath.Rel(module+"/internal", imported)
						own = own && (file != "../admin_record.go" || relative != "operator/adminrecord") // A simulated client has no record.
						if own && !slices.Contains(below, relative) || heavy && !isServer {
							t.Errorf("%s imports %s, which is not below it", file, imported)
						}
					}
				})
			}
			below = append(below, names...)
		}
	}
}

func TestTheLibraryPullsInNoServerCode(t *testing.T) {
	list, err := exec.Command("go", "list", "-deps", module).Output()
	if err != nil || !strings.Contains(string(list), module+"/admin") {
		t.Fatalf("cannot list the library's packages: %v", err)
	}
	for name := range strings.Lines(string(list)) {
		if strings.HasPrefix(name, module+"/internal/server/") {
			t.Errorf("the library imports %s", name)
		}
	}
}
