package ledgerlock

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestLibraryPullsInNoServerCode(t *testing.T) {
	out := string(must.Get(exec.Command("go", "list", "-deps", ".").Output()))
	if !strings.Contains(out, "internal/shared/seal") {
		t.Fatalf("that is not the library's list of imports:\n%s", out)
	}
	for _, banned := range []string{"raft", "pebble", "internal/server/ledger", "internal/server/node", "internal/testing/sim"} {
		if strings.Contains(out, banned) {
			t.Errorf("the library imports %s", banned)
		}
	}
}

// These need real TLS: the errors come from its alerts.
func TestRefusedConnectionIsAClearError(t *testing.T) {
	t.Parallel() // so that it runs last: its real tasks end a moment after it, and a simulated world replaces crypto/rand
	ours, theirs := must.Get(pki.NewIssuer(time.Now())), must.Get(pki.NewIssuer(time.Now()))
	admin := pki.Identity{Role: pki.Admin, Name: "admin"}
	for _, test := range []struct {
		name   string
		issuer *pki.Issuer
		role   pki.Role
		issued time.Time
		hello  *pb.Hello
		want   string
	}{
		{"another cluster", theirs, pki.Node, time.Now(), nil, "not issued by cluster"},
		{"an anchor", ours, pki.Anchor, time.Now(), nil, "whose role is not node"},
		{"expired", ours, pki.Node, time.Now().AddDate(-11, 0, 0), nil, "refuses this profile's certificate"},
		{"newer format", ours, pki.Node, time.Now(), &pb.Hello{WireFormat: 2}, "wire format 2"},
		{"refusal", ours, pki.Node, time.Now(), &pb.Hello{WireFormat: 1, Refusal: "revoked"}, "revoked"},
	} {
		t.Run(test.name, func(t *testing.T) {
			server := transport.TLS{Credentials: must.Get(test.issuer.Issue(pki.Identity{Role: test.role, Name: "server"}, time.Now()))}
			listener := must.Get(server.Listen("127.0.0.1:0", slog.New(slog.DiscardHandler)))
			defer listener.Close()
			go func() {
				_ = listener.Serve(func(s transport.Stream) {
					defer s.Close()
					hello := must.Get(test.hello.MarshalVT())
					_, _ = s.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(hello))), hello...))
					_, _ = io.Copy(io.Discard, s)
				})
			}()
			address := listener.(net.Listener).Addr().String()
			c := must.Get(New(&Profile{Credentials: must.Get(ours.Issue(admin, test.issued)), Addresses: []string{address}}, WithStateDir(t.TempDir())))
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for range 2 {
				if _, err := c.Put(ctx, object, nil); err == nil || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), test.want) {
					t.Fatalf("got %v, want an error about %q", err, test.want)
				}
			}
		})
	}
}
