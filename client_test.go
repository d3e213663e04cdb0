package ledgerlock

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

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

func TestIDsComeFromTheAuthoritysClockAndRise(t *testing.T) {
	play(t, func(s *stage) {
		s.app.Machine.Skew = -5 * 365 * 24 * time.Hour
		c := s.client()
		ids := make([]ID, 10000)
		for i := range ids {
			ids[i] = must.Get(ParseID(must.Get(c.NewID(s.ctx)).String()))
		}
		if !slices.IsSortedFunc(ids, ID.Compare) || len(slices.Compact(ids)) != 10000 {
			s.Error("the IDs don't rise")
		}
		s.sleep(time.Hour)
		if off := s.now().Sub(must.Get(c.NewID(s.ctx)).Time()).Abs(); off > time.Second {
			s.Errorf("an ID is %v off the authority's time", off)
		}
	})
}

func TestCloseEndsAWriteThatWaitsForTheStateDirectory(t *testing.T) {
	play(t, func(s *stage) {
		disk := s.NewDisk("state")
		c := s.clientOn(disk)
		must.Get(s.app.Dir(disk).Lock())
		var err error
		s.app.Go(func() { _, err = c.Put(s.within(time.Hour), object, []byte("a")) })
		s.sleep(time.Second)
		began := s.Now()
		s.is(c.Close(), nil)
		s.equal("it took under a second", s.Now()-began < time.Second, true)
		s.sleep(time.Millisecond)
		s.is(err, ErrClientClosed)
	})
}

func TestEveryCallOfAClosedClientSaysSo(t *testing.T) {
	play(t, func(s *stage) {
		used, unused := s.client(), s.client()
		id := s.put(used, "a").ID
		for _, c := range []*Client{used, unused} {
			s.is(c.Close(), nil)
			_, err := c.Put(s.ctx, object, nil, WithID(id))
			s.is(err, ErrClientClosed)
			_, err = c.Resolve(s.ctx, object, id)
			s.is(err, ErrClientClosed)
			_, err = c.InDoubt(s.ctx, object, nil)
			s.is(err, ErrClientClosed)
			_, err = c.Get(s.ctx, object)
			s.is(err, ErrClientClosed)
		}
	})
}

func TestARunningClientTakesTheRightsOfItsNewProfile(t *testing.T) {
	play(t, func(s *stage) {
		var renewed *pki.Credentials
		loaded := s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"site/"}})
		loaded.Renewed = func() *pki.Credentials { return renewed }
		c := must.Get(New(&Profile{Credentials: loaded, Addresses: []string{"node-1"}}, func(c *setup.Client) {
			c.Runtime, c.Network, c.Dir = s.app, s.network, s.app.Dir(s.NewDisk("state"))
		}))
		s.put(c, "a")
		_, err := c.Put(s.ctx, "more/x", nil)
		s.is(err, ErrDenied)
		s.equal("connections", s.dials, 1)

		renewed = s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"more/", "site/"}})
		s.equal("what it lists", must.Get(c.readable("")), "[more/ site/]")
		s.expect(Committed)(c.Put(s.ctx, "more/x", nil))
		s.equal("connections", s.dials, 2)
	})
}

func TestOnlyAnIsolatedClientHasItsOwnVerifier(t *testing.T) {
	t.Parallel()
	issuer, err := pki.NewIssuer(time.Now())
	if err != nil {
		t.Fatal(err)
	}
	shared, own := (&setup.Client{Isolated: false}).Verifier(issuer.CA), (&setup.Client{Isolated: true}).Verifier(issuer.CA)
	if (&setup.Client{Isolated: false}).Verifier(issuer.CA) != shared {
		t.Error("two ordinary clients have different verifiers")
	}
	if own == shared || own == (&setup.Client{Isolated: true}).Verifier(issuer.CA) {
		t.Error("an isolated client shares its verifier")
	}
}

func TestANewIDIsAboveAFloorThatRoseWhileTheClientHadNoConnection(t *testing.T) {
	play(t, func(s *stage) {
		c := s.client()
		s.put(c, "a")
		floor := s.now().Add(11 * time.Minute).UnixMilli()
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			reply := decide()
			reply.EarliestMs = floor
			return reply
		}
		for _, conn := range s.conns {
			conn.Close()
		}
		s.sleep(10 * time.Millisecond)
		s.equal("the ID's date", must.Get(c.NewID(s.ctx)).Time().UnixMilli(), floor)
	})
}

func TestARunningClientTakesTheAddressesOfItsEditedProfile(t *testing.T) {
	play(t, func(s *stage) {
		path := filepath.Join(t.TempDir(), "app.toml")
		credentials := s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"site/"}})
		save := func(address string) {
			must.Do(os.WriteFile(path, (&Profile{Credentials: credentials, Addresses: []string{address}}).Marshal(), 0o600))
		}
		s.NewMachine("moved").Start(pki.Identity{Role: pki.Node, Name: "moved"}, func(p *machine.Process) {
			_ = p.Listen("moved:1").Serve(func(stream transport.Stream) { s.serve(p, stream) })
		})
		save("gone:1")
		c := must.Get(New(must.Get(LoadProfile(path)), func(c *setup.Client) {
			c.Runtime, c.Network, c.Dir = s.app, s.network, s.app.Dir(s.NewDisk("state"))
		}))
		write := s.background(func() (Verdict, error) { return c.Put(s.within(time.Minute), object, nil) })
		save("moved:1")
		s.expect(Committed)(write())
	})
}
