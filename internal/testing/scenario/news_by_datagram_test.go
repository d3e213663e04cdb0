package scenario

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A removal would also drop the ticket's key. The client does not rely on that, since a thief of the node's folder would go on answering.
func TestAClientDropsItsTicketWhenItHearsOfADisownedNode(t *testing.T) {
	c := newCluster(t)
	k, names := c.newTicketed(), []string{"z"}
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials, 0)
	disowned := must.Get((&pb.DisownedNodes{Names: names, Signature: c.issuer.SignDisowned(names)}).MarshalVT())
	must.Equal(t, c.change(&pb.MapChange{Values: []*pb.Value{{Name: pb.DisownedValue, Data: disowned}}}) != nil, true)
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials, 1)
	k.commitsByDatagram()
}

func TestAClientWithoutAConnectionShowsItsProofsToNodesThatWaitForAnAdmin(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed("a")
	each(c.anchors, (*server).kill)
	each(c.anchors, func(s *server) { s.Reboot() })
	each(c.anchors, (*server).start)
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials > 0, true)
	must.Equal(t, c.evidence().Clients > 0, true)
}

func TestAnAgentThatWaitsForItsTimeToConnectIsOnline(t *testing.T) {
	const agents = 24
	f := newFleetRig(t, slices.Repeat([]rollouts.Fate{rollouts.Applies}, agents)...)
	f.RunFor(3 * time.Second)
	each(f.nodes, func(s *server) { s.SpareHandshakes = 1 })
	each(f.nodes, (*server).restart)
	f.RunFor(7 * time.Second)
	connected := 0
	for _, agent := range f.agents {
		connected += f.connectionsOf(agent)
	}
	must.Equal(t, connected < agents/2, true)
	f.contactsAre(strings.TrimSpace(strings.Repeat("online ", agents)))
}

// commandUser is an appliance that only runs commands, far from the cluster, with a saved ticket.
type commandUser struct {
	newcomer
	profile *ledgerlock.Profile
}

func (n newcomer) runsCommands(profile *ledgerlock.Profile) commandUser {
	n.Site = "far"
	n.cluster.SetRoundTrip("far", "", 100*time.Millisecond)
	n.use(profile)
	get(n.client, func(ctx context.Context) (ledgerlock.Head, error) { return n.Head(ctx, object) })
	n.cluster.RunFor(2 * time.Second)
	get(n.client, func(context.Context) (bool, error) { return true, n.Close() })
	return commandUser{n, profile}
}

// run opens a client, makes one call and closes it. It returns how long that took, and the handshakes.
func (u commandUser) run() (took time.Duration, dials int) {
	c, began := u.cluster, u.cluster.Now()
	c.OnConnect = func(pipe *machine.Pipe) {
		if pipe.From == u.process {
			dials++
		}
	}
	u.use(u.profile)
	get(u.client, func(ctx context.Context) (ledgerlock.Head, error) {
		defer u.Close()
		return u.Head(ctx, object)
	})
	return c.Now() - began, dials
}

// enrolledCommandUser has a certificate from the CA.
func (c *cluster) enrolledCommandUser(addresses ...string) commandUser {
	return c.newNewcomer().runsCommands(&ledgerlock.Profile{Credentials: c.issue(applianceID), Addresses: addresses})
}

func TestOneCommandLearnsOfANewNodeWithoutAHandshake(t *testing.T) {
	for _, losesPower := range []bool{false, true} {
		c := newCluster(t)
		u := c.enrolledCommandUser("a")
		usual, _ := u.run()
		c.addNode("d")
		c.RunFor(time.Second)
		before := u.disk.Copy()
		_, dials := u.run()
		must.Equal(t, dials, 0)
		if losesPower { // The ticket's file is synced, and the list in the log is not.
			before.CopyFile("intents.log", u.disk)
		}
		later, _ := u.run()
		must.Equal(t, later < usual+50*time.Millisecond, true) // Only one command waits for the news.

		state := intent.New(u.process, u.profile.Credentials.CA.Cluster, func() (host.Dir, error) { return u.process.Dir(u.disk), nil })
		list := get(u.client, func(ctx context.Context) (*pb.NodeList, error) { return state.Nodes(ctx), nil })
		must.Equal(t, slices.Contains(list.Addresses, "d"), true)
	}
}

func TestOneCommandRenewsUnderANewIssuer(t *testing.T) {
	c := newCluster(t)
	n, k := c.newNewcomer(), c.officer()
	token := get(k, func(ctx context.Context) (string, error) {
		secret, _, err := k.Admin().CreateToken(ctx, admin.TokenTerms{Write: []string{object}, Uses: 1, ValidFor: 1000 * time.Hour})
		return secret, err
	})
	u := n.runsCommands(must.Get(n.join(token, "x").wait()))
	get(k, k.Admin().ReplaceIssuer)
	c.RunFor(time.Second)
	u.run()
	must.Equal(t, u.hasRenewed(), true)
}

// hasRenewed reports whether the state directory has a newer certificate than the profile.
func (u commandUser) hasRenewed() bool {
	return slices.ContainsFunc(u.disk.Names(), func(name string) bool { return strings.HasPrefix(name, "renewed") })
}

func TestOneCommandRenewsOnceThatIsAllowed(t *testing.T) {
	c := newCluster(t)
	k, id := c.officer(), applianceID
	id.Expires = machine.Epoch.Add(time.Hour)
	enrolled := must.Get(c.issuer.Issue(id, machine.Epoch.Add(-100*time.Hour))) // It is due.
	c.NewMachine("desk").Do(adminID, patience, func(p *machine.Process) {
		pool := link.New(p, p, []string{"a"}, proof.NewVerifier(c.issuer.CA))
		defer pool.Close()
		must.Get(manage.Record(p.Context(), pool, slices.Values([]register.Entry{{Identity: enrolled.Identity}})))
	})
	u := c.newNewcomer().runsCommands(&ledgerlock.Profile{Credentials: enrolled, Addresses: []string{"a"}})
	for range 20 { // Each loop of the node has kept its advice for this ticket.
		u.run()
	}
	must.Equal(t, u.hasRenewed(), false)
	get(k, func(ctx context.Context) (admin.Issuer, error) { return k.Admin().AllowRenewal(ctx, []string{id.Name}) })
	c.RunFor(time.Second)
	u.run()
	must.Equal(t, u.hasRenewed(), true)
}

func TestAPreparedRequestIsNotSealedUnderKeysThatAnEmergencyHasRetired(t *testing.T) {
	c := newCluster(t)
	k, officer := c.newTicketed(), c.officer()
	session := get(k.client, func(ctx context.Context) (*ledgerlock.Session, error) { return k.Open(ctx, object) })
	get(officer, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return officer.Admin().RotateKeys(ctx, true)
	})
	c.RunFor(2 * time.Second)
	v := get(k.client, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Submit(ctx, must.Get(session.Prepare(ctx, session.Head(), []byte("secret"))))
	})
	must.Equal(t, v.Outcome, ledgerlock.Committed)
}
