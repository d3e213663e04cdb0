package scenario

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const joinedTerm = 20 * time.Second

func (c *cluster) newToken(uses uint64) string {
	k := c.officer()
	return get(k, func(ctx context.Context) (string, error) {
		secret, _, err := k.Admin().CreateToken(ctx, admin.TokenTerms{Write: []string{object, "units/{name}/"}, Uses: uses, ValidFor: joinedTerm, ExpiresIn: time.Minute})
		return secret, err
	})
}

func (c *cluster) usesTaken() uint64 {
	k := c.officer()
	return get(k, k.Admin().Tokens)[0].Used
}

func (c *cluster) setGrace(grace time.Duration) {
	k := c.officer()
	get(k, func(ctx context.Context) (admin.Issuer, error) { return k.Admin().SetGrace(ctx, grace) })
}

// newcomer is an appliance that has only a key at first.
type newcomer struct {
	*client
	key crypto.Signer
}

func (c *cluster) newNewcomer() newcomer {
	k := &client{Machine: c.NewMachine("newcomer"), cluster: c, disk: c.NewDisk("state")}
	k.process = k.Start(pki.Identity{Role: pki.Client}, func(p *machine.Process) { p.NewSignal().Wait(p.Context(), time.Hour) })
	return newcomer{k, must.Get(profile.NewKey(""))}
}

func (n newcomer) join(token, name string, addresses ...string) *pending[*ledgerlock.Profile] {
	return begin(n.client, func(ctx context.Context) (*ledgerlock.Profile, error) {
		return ledgerlock.Join(ctx, token, name, n.key, addresses, func(s *setup.Client) { s.Runtime, s.Applicant = n.process, n.process.Applicant })
	})
}

// use gives it a client with a profile, which stays as it is.
func (n newcomer) use(joined *ledgerlock.Profile) {
	p := &ledgerlock.Profile{Credentials: new(*joined.Credentials), Addresses: joined.Addresses}
	p.Credentials.Renewed = nil
	p.ShareRenewal()
	n.Client = must.Get(ledgerlock.New(p, func(s *setup.Client) {
		s.Runtime, s.Network, s.Applicant, s.Dir = n.process, n.process.Showing(p.Credentials), n.process.Applicant, n.process.Dir(n.disk)
	}))
}

// greeting is how a node answers whoever connects with an identity.
func (c *cluster) greeting(id pki.Identity, s *server) (err error) {
	c.NewMachine("caller").Do(id, 2*patience, func(p *machine.Process) {
		_, err = must.Get(transport.DialMachine(p.Context(), p, p, s.Name, s.identity, pb.Hello_REQUESTS, patience)).ReceiveHello()
	})
	return err
}

func TestJoinsThatRaceShareNoNameAndNoUse(t *testing.T) {
	for _, test := range []struct {
		names         []string
		uses, winners uint64
	}{
		{[]string{"x", "x", "X", "x", "X", "x"}, 6, 1},
		{[]string{"p", "q", "r", "s", "t", "u"}, 2, 2},
		{[]string{"p", "q", "r", "s", "t", "u"}, 3, 3},
	} {
		c := newCluster(t)
		token := c.newToken(test.uses)
		var race []*pending[*ledgerlock.Profile]
		for i, name := range test.names {
			race = append(race, c.newNewcomer().join(token, name, c.nodes[i%3].Name))
		}
		var winners uint64
		for _, join := range race {
			if _, err := join.wait(); !errors.Is(err, ledgerlock.ErrDenied) {
				must.Do(err)
				winners++
			}
		}
		must.Equal(t, [2]uint64{winners, c.usesTaken()}, [2]uint64{test.winners, test.winners})
	}
}

func TestARepeatedJoinTakesNoUseAndGainsNoTime(t *testing.T) {
	c := newCluster(t)
	token, n := c.newToken(2), c.newNewcomer()
	first := must.Get(n.join(token, "x", "a").wait())
	each(c.nodes, (*server).losePower)
	c.RunFor(time.Minute)
	again := must.Get(n.join(token, "x", "b").wait())
	must.Equal(t, again.Credentials.Identity.Expires, first.Credentials.Identity.Expires)
	must.Equal(t, c.usesTaken(), 1)
	_, err := c.newNewcomer().join(token, "y").wait()
	must.Fail(t, err, "expired")
}

func TestAJoinIsAnsweredOnlyOnceItIsAnchored(t *testing.T) {
	c := newCluster(t, withGateway)
	token, n, e := c.newToken(1), c.newNewcomer(), c.nodes[4]
	heal := e.part(c.anchors...)
	_, err := n.join(token, "x", "e").wait()
	must.Fail(t, err, "anchors")
	heal()
	must.Get(n.join(token, "x", "e").wait())
}

func TestANodeWithAShortAccessLogNeitherRefusesNorServesWhatItLacks(t *testing.T) {
	c := newCluster(t, withGateway)
	token, e := c.newToken(1), c.nodes[4]
	c.RunFor(time.Second)
	before := e.save()
	id := must.Get(c.newNewcomer().join(token, "x", "a").wait()).Credentials.Identity
	id.Expires = time.Time{}
	release := c.keepMapsFrom(e)
	e.restore(before)
	c.RunFor(time.Second)
	err := c.greeting(id, e)
	must.Equal(t, err != nil && !transport.IsRefusal(err), true)
	_, err = c.newNewcomer().join(token, "y", "e").wait()
	must.Fail(t, err, "last changes of the access log")
	release()
	c.RunFor(patience)
	must.Equal(t, c.greeting(id, e), nil)
	must.Equal(t, c.usesTaken(), 1)
}

func TestAnOnlineCertificateCountsOnlyByTheRegister(t *testing.T) {
	c := newCluster(t)
	n := c.newNewcomer()
	joined := must.Get(n.join(c.newToken(1), "x").wait()).Credentials.Identity
	other := must.Get(profile.NewKey("")).Public().(ed25519.PublicKey)
	for what, forge := range map[string]func(*pki.Identity){
		"nothing": func(*pki.Identity) {},
		"name":    func(id *pki.Identity) { id.Name = "y"; id.Online.Key = pki.ClientKeyFor(n.key.Public(), *id) },
		"rights":  func(id *pki.Identity) { id.Write = []string{""}; id.Online.Key = pki.ClientKeyFor(n.key.Public(), *id) },
		"key":     func(id *pki.Identity) { id.Online.Key = pki.ClientKeyFor(other, *id) },
		"issuer":  func(id *pki.Identity) { id.Online.Issuer = other },
		"CA":      func(id *pki.Identity) { id.Online.CA = other },
	} {
		id := joined
		id.Online = new(*joined.Online)
		forge(&id)
		must.Equal(t, fmt.Sprint(what, transport.IsRefusal(c.greeting(id, c.b))), fmt.Sprint(what, what != "nothing"))
	}
}

func TestANodeThatMissedARetirementServesNoneOfThatIssuersCertificates(t *testing.T) {
	c := newCluster(t, withGateway)
	n, e, k := c.newNewcomer(), c.nodes[4], c.officer()
	joined := must.Get(n.join(c.newToken(1), "x", "e").wait())
	c.RunFor(time.Second)
	e.kill()
	get(k, k.Admin().ReplaceIssuer)
	get(k, k.Admin().RetireIssuers)
	release := c.keepMapsFrom(e)
	e.start()
	c.RunFor(3 * time.Second)
	must.Equal(t, c.send(joined.Credentials.Identity, e, readRequest()).wait().Status, pb.Reply_BUSY)
	release()
	n.use(joined)
	c.ends(n.put("under the new issuer"), "v1")
}

func TestRenewalsNeedNoClockAndAddNothingToTheAccessLog(t *testing.T) {
	for _, skew := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		c := newCluster(t)
		n, k := c.newNewcomer(), c.officer()
		n.Skew = skew
		joined := must.Get(n.join(c.newToken(1), "x").wait())
		before := get(k, k.Admin().Access)
		n.use(joined)
		c.ends(n.put("first"), "v1")
		dials := 0
		c.OnConnect = func(pipe *machine.Pipe) {
			if pipe.From == n.process {
				dials++
			}
		}
		c.RunFor(3 * joinedTerm)
		c.ends(n.put("second"), "v2")
		must.Equal(t, dials <= 2*6, true)
		must.Equal(t, get(k, k.Admin().Access), before)

		// The profile has expired, and the state directory has the renewal.
		get(n.client, func(context.Context) (bool, error) { return true, n.Close() })
		n.use(joined)
		c.ends(n.put("third"), "v3")
	}
}

func TestAnExpiredCertificateComesBackOnlyWithinTheGrace(t *testing.T) {
	c := newCluster(t, withGateway)
	n, d := c.newNewcomer(), c.nodes[3]
	n.use(must.Get(n.join(c.newToken(1), "x", "a", "b").wait()))
	c.setGrace(5 * time.Second)
	c.RunFor(joinedTerm + 10*time.Second)
	_, err := n.put("late").wait()
	must.Fail(t, err, "beyond the grace")

	c.setGrace(time.Hour)
	d.kill()
	c.RunFor(3 * time.Second)
	write := n.put("once the control group is back")
	c.RunFor(2 * time.Second)
	d.start()
	c.ends(write, "v1")
}

func TestADistantAdminChangesTheMapWhileAFleetJoins(t *testing.T) {
	c := newCluster(t)
	token, k := c.newToken(1000), c.officer()
	k.Site = "far"
	c.SetRoundTrip("far", "", 200*time.Millisecond)
	before := c.currentMap().Version
	change := begin(k, func(ctx context.Context) (*admin.QuotaStatus, error) {
		return k.Admin().SetQuota(ctx, "", func(q *admin.Quota) { q.Live = 1 << 30 })
	})
	for i := 0; !change.done; i++ {
		c.newNewcomer().join(token, fmt.Sprint("unit-", i))
		c.RunFor(30 * time.Millisecond)
	}
	_, err := change.wait()
	must.Equal(t, err, nil)

	late := mapChange(&pb.Value{Name: "note", Data: []byte("x")})
	late.GetChangeMap().IfVersion = &before
	must.Equal(t, c.send(adminID, c.a, late).wait().Status, pb.Reply_INVALID)
}

func TestAnApplicantCanMakeNoOtherCallAndIsSoonClosed(t *testing.T) {
	c := newCluster(t)
	for _, purpose := range []pb.Hello_Purpose{pb.Hello_REQUESTS, pb.Hello_MAP, pb.Hello_TRANSFER, pb.Hello_APPLY} {
		closed := false
		c.NewMachine("stranger").Do(pki.Identity{Role: pki.Applicant}, time.Minute, func(p *machine.Process) {
			conn := must.Get(transport.DialMachine(p.Context(), p, p, "a", c.a.identity, purpose, patience))
			if purpose != pb.Hello_APPLY {
				conn.Send(&pb.Request{Tag: 1, Call: &pb.Request_Ping{Ping: new(pb.Ping)}})
			}
			_, err := conn.ReceiveHello()
			for err == nil {
				reply := new(pb.Reply)
				if err = conn.Receive(reply, transport.MaxFrame); err == nil && reply.Ca == nil {
					return
				}
			}
			closed = true
		})
		must.Equal(t, closed, true)
	}
}
