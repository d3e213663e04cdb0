package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func (c *cluster) askForToken(terms admin.TokenTerms) (string, error) {
	k := c.officer()
	return begin(k, func(ctx context.Context) (string, error) {
		secret, _, err := k.Admin().CreateToken(ctx, terms)
		return secret, err
	}).wait()
}

func (c *cluster) tokenWith(terms admin.TokenTerms) string { return must.Get(c.askForToken(terms)) }

func replacing(name string) admin.TokenTerms {
	return admin.TokenTerms{Names: []string{name}, Replace: true}
}

// accessLog returns what the admins' record would have after a command.
func (c *cluster) accessLog() (changes [][]byte) {
	for {
		call := &pb.AccessCall{Call: &pb.AccessCall_Changes_{Changes: &pb.AccessCall_Changes{After: uint64(len(changes))}}}
		more := c.send(adminID, c.nodes[0], accessRequest(call)).wait().Access.Changes
		if changes = append(changes, more...); len(more) == 0 {
			return changes
		}
	}
}

// joinedAs returns an appliance that has joined under a name, with a certificate that outlasts any test, and that identity.
func (c *cluster) joinedAs(name string) (newcomer, pki.Identity) {
	n := c.newNewcomer()
	joined := must.Get(n.join(c.tokenWith(admin.TokenTerms{Write: []string{object, "units/{name}/"}}), name).wait())
	n.use(joined)
	return n, joined.Credentials.Identity
}

// joinFor begins a join that gives up after some time, so that it may miss its reply.
func (n newcomer) joinFor(limit time.Duration, token, name string) {
	n.process.Go(func() {
		ctx, cancel := n.process.WithTimeout(limit)
		defer cancel()
		_, _ = ledgerlock.Join(ctx, token, name, n.key, nil, func(s *setup.Client) { s.Runtime, s.Applicant = n.process, n.process.Applicant })
	})
}

// serves reports whether any node answers a read by a certificate.
func (c *cluster) serves(who pki.Identity) bool {
	for _, s := range c.nodes {
		if c.greeting(who, s) == nil && c.send(who, s, readRequest()).wait().GetStatus() == pb.Reply_OK {
			return true
		}
	}
	return false
}

func TestAReplacementEndsTheOldKeyAndKeepsTheRest(t *testing.T) {
	c := newCluster(t)
	old, oldID := c.joinedAs("x")
	c.label(labelled("x", "site=ber"))
	c.ends(old.put("by the old key"), "v1")
	fresh := c.newNewcomer()
	_, err := fresh.join(c.newToken(1), "x").wait()
	must.Fail(t, err, "token create --name x --replace")

	token := c.tokenWith(replacing("x"))
	_, err = fresh.join(token, "y").wait()
	must.Fail(t, err, `is not for the name "y"`)
	_, err = old.join(token, "x").wait()
	must.Fail(t, err, "that the token is to end")
	c.ends(old.put("until the join"), "v2")
	ticket := c.newTicketHolder(oldID)
	ticket.isServedBy(c.nodes...)

	joined := must.Get(fresh.join(token, "x").wait())
	v, err := old.put("on its open connection").wait()
	must.Equal(t, errors.Is(cmp.Or(err, v.Cause), ledgerlock.ErrDenied), true)
	for _, s := range c.nodes {
		must.Equal(t, ticket.ask(s, readRequest()).GetStatus(), pb.Reply_DENIED)
	}
	_, err = begin(old.client, old.Renew).wait()
	must.Fail(t, err, "revoked")
	must.Equal(t, joined.Credentials.Identity.SameRights(oldID), true)
	fresh.use(joined)
	c.ends(fresh.put("by the new key"), "v3")
	get(fresh.client, fresh.Renew)
	must.Equal(t, c.labelsOf("x"), "site=ber")

	must.Get(fresh.join(token, "x").wait())
	_, err = c.newNewcomer().join(token, "x").wait()
	must.Fail(t, err, "revoked or replaced since")
	must.Get(c.officer().revoke("x").wait())
	must.Equal(t, c.serves(joined.Credentials.Identity), false)
}

func TestANodeThatMissedAReplacementServesNoOldKey(t *testing.T) {
	c := newCluster(t, withGateway)
	_, old := c.joinedAs("x")
	token, e := c.tokenWith(replacing("x")), c.nodes[4]
	c.RunFor(time.Second)
	release := c.keepMapsFrom(e)
	defer release()
	must.Get(c.newNewcomer().join(token, "x", "a").wait())
	must.Equal(t, c.send(old, e, readRequest()).wait().Status == pb.Reply_OK, false)
}

func TestAReplacementWaitsForEveryShard(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.joinedAs("x")
	token, n := c.tokenWith(replacing("x")), c.newNewcomer()
	each(c.nodes[1:], (*server).kill)
	_, err := n.join(token, "x", "a").wait()
	must.Fail(t, err, "some shard has yet to enforce")
	each(c.nodes[1:], (*server).start)
	must.Get(n.join(token, "x", "a").wait())
}

// recordEntry does what enroll does to the register, for a certificate that outlasts any test.
func (c *cluster) recordEntry(e register.Entry) (status pb.Reply_Status) {
	e.Expires = time.Unix(4e9, 0)
	for change := range register.Batches(slices.Values([]register.Entry{e}), register.MaxChange) {
		status = c.send(adminID, c.a, accessRequest(&pb.AccessCall{Call: &pb.AccessCall_Record{Record: change}})).wait().Status
	}
	return status
}

func TestNoTokenReplacesAnAdmin(t *testing.T) {
	c := newCluster(t)
	enroll := func(id pki.Identity) { must.Equal(t, c.recordEntry(register.Entry{Identity: id}), pb.Reply_OK) }
	enroll(aliceID)
	for name, refusal := range map[string]string{aliceID.Name: "only a client", adminID.Name: "only a client", "nobody": "nothing to replace"} {
		terms := replacing(name)
		terms.Write = []string{"units/{name}/"}
		_, err := c.askForToken(terms)
		must.Fail(t, err, refusal)
	}
	c.joinedAs("x")
	token := c.tokenWith(replacing("x"))
	enroll(pki.Identity{Role: pki.Admin, Name: "x"})
	_, err := c.newNewcomer().join(token, "x").wait()
	must.Fail(t, err, "only a client")
}

func TestRevokingANameEndsTheTokenThatReplacesIt(t *testing.T) {
	c := newCluster(t)
	c.joinedAs("x")
	token := c.tokenWith(replacing("x"))
	must.Get(c.officer().revoke("x").wait())
	_, err := c.newNewcomer().join(token, "x").wait()
	must.Fail(t, err, "needs a new token")
	must.Equal(t, c.serves(must.Get(c.newNewcomer().join(c.tokenWith(replacing("x")), "x").wait()).Credentials.Identity), true)
}

// The admin's process is paused for the length of a join, a little later each time, until the revocation comes first.
// The names' numbers are ahead of the clock, so the token and the revocation take the same one, as they do within one second.
func TestRevokingANameEndsAKeyThatReplacesItMeanwhile(t *testing.T) {
	c := newCluster(t)
	k := c.officer()
	for i, refused := 0, error(nil); refused == nil; i++ {
		name := fmt.Sprint("x", i)
		c.recordEntry(register.Entry{Identity: pki.Identity{Role: pki.Client, Name: name, Read: []string{object}, Enrolled: 4e9}, Revoked: 4e9})
		token := c.tokenWith(replacing(name))
		revoking := k.revoke(name)
		c.RunFor(time.Duration(i) * 500 * time.Microsecond)
		resume := k.process.Pause()
		_, refused = c.newNewcomer().join(token, name).wait()
		resume()
		must.Get(revoking.wait())
		holders := get(k, func(ctx context.Context) ([]admin.Holder, error) { return k.Admin().LookUp(ctx, name) })
		must.Equal(t, holders[0].Revoked, true)
		must.Equal(t, refused == nil || i > 0 && errors.Is(refused, ledgerlock.ErrDenied), true)
	}
}

// enrolledAs returns the entry of a client's certificate for a newcomer's key, which follows the name's last revocation.
func (c *cluster) enrolledAs(name string, n newcomer, read ...string) register.Entry {
	k := c.officer()
	id := pki.Identity{Role: pki.Client, Name: name, Read: read, Enrolled: get(k, k.Admin().Revocations)[name], Recorded: true}
	return register.Entry{Identity: id, Key: pki.HashKey(n.key.Public())}
}

func TestReadmittingANameEndsTheTokenThatReplacesIt(t *testing.T) {
	c := newCluster(t)
	c.joinedAs("x")
	must.Get(c.officer().revoke("x").wait())
	token := c.tokenWith(replacing("x"))
	must.Equal(t, c.recordEntry(c.enrolledAs("x", c.newNewcomer(), "public/")), pb.Reply_OK)
	_, err := c.newNewcomer().join(token, "x").wait()
	must.Fail(t, err, "needs a new token")

	// A node of release 0.6 goes only by what the log lists.
	listsToken := func(encoded []byte) bool {
		change := new(pb.AccessChange)
		must.Do(change.UnmarshalVT(encoded))
		return len(change.Enrolments) > 0 && len(change.RevokedTokens) == 1
	}
	must.Equal(t, slices.ContainsFunc(c.accessLog(), listsToken), true)
}

func TestAReplacementKeepsTheRightsThatItsNameHasByThen(t *testing.T) {
	c := newCluster(t)
	old, fresh := c.newNewcomer(), c.newNewcomer()
	c.recordEntry(c.enrolledAs("x", old, "units/x/"))
	token := c.tokenWith(replacing("x"))
	wider := c.enrolledAs("x", old, "later/", "units/x/")
	must.Equal(t, c.recordEntry(wider), pb.Reply_OK)
	joined := must.Get(fresh.join(token, "x").wait()).Credentials.Identity
	must.Equal(t, joined.SameRights(wider.Identity), true)

	// A repeat finds its key, though the name has gained more since.
	joined.Read = append(joined.Read, "latest/")
	c.recordEntry(register.Entry{Identity: joined, Token: "token"})
	must.Equal(t, must.Get(fresh.join(token, "x").wait()).Credentials.Identity.SameRights(wider.Identity), true)
}

func TestAKeyThatHasEndedIsCertifiedForNoName(t *testing.T) {
	c := newCluster(t)
	refuses := func(n newcomer, token, name, why string) {
		t.Helper()
		_, err := n.join(token, name).wait()
		must.Fail(t, err, why)
	}
	enrolled, second, third := c.newNewcomer(), c.newNewcomer(), c.newNewcomer()
	c.recordEntry(c.enrolledAs("x", enrolled, "units/x/"))
	token := c.tokenWith(replacing("x"))
	refuses(enrolled, token, "x", "that the token is to end")
	must.Get(second.join(token, "x").wait())
	must.Get(third.join(c.tokenWith(replacing("x")), "x").wait())
	must.Get(c.officer().revoke("x").wait())

	token, forAnyName := c.tokenWith(replacing("x")), c.newToken(1)
	for _, ended := range []newcomer{enrolled, second, third} {
		refuses(ended, token, "x", "needs a new key")
		refuses(ended, forAnyName, "y", "needs a new key")
		must.Equal(t, c.recordEntry(c.enrolledAs("x", ended, "units/x/")), pb.Reply_INVALID)
		must.Equal(t, c.recordEntry(c.enrolledAs("y", ended, "units/y/")), pb.Reply_INVALID)
	}
	readmitted := c.enrolledAs("x", c.newNewcomer(), "units/x/")
	must.Equal(t, c.recordEntry(readmitted), pb.Reply_OK)
	must.Equal(t, c.recordEntry(readmitted), pb.Reply_OK)
}

func TestATokenRefusesTheOldKeysThatOnlyItsAdminKnowsOf(t *testing.T) {
	c := newCluster(t)
	old, terms := c.newNewcomer(), replacing("x")
	c.recordEntry(register.Entry{Identity: c.enrolledAs("x", old, "units/x/").Identity})
	terms.OldKeys = append(terms.OldKeys, old.key.Public())
	_, err := old.join(c.tokenWith(terms), "x").wait()
	must.Fail(t, err, "that the token is to end")
}

// restoreUnproven restores a backup with a copy of the access log and no word from the old anchors, and confirms its access.
func (c *cluster) restoreUnproven(d *desk, b *pb.Backup, record [][]byte) {
	c.restoreStating(d, b, record, func(*rescue.Access) {})
}

// restoreStating is restoreUnproven with some statements of the admin's.
func (c *cluster) restoreStating(d *desk, b *pb.Backup, record [][]byte, state func(*rescue.Access)) {
	c.switchTo(c.writeFoldersWith(d, b, record, func(access *rescue.Access) {
		access.Prove(nil)
		state(access)
	}))
	c.RunFor(patience)
	k := c.officer()
	number := get(k, k.Admin().Access).Number
	get(k, func(ctx context.Context) (any, error) { return nil, k.Admin().ConfirmAccess(ctx, number) })
}

// Appliances race for a name with one or two tokens, lose replies and ask again, while nodes restart. The record ends at the last token,
// or somewhere after it. The flag -seed gives other runs.
func TestNoRestoreRevivesAReplacedKey(t *testing.T) {
	for i := range uint64(6) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(*seed, i)), newCluster(t)
			c.fill(1, 1)
			_, first := c.joinedAs("x")
			_, bystander := c.joinedAs("y")
			d := c.newDesk()
			b := d.backUp(false)
			holders := []pki.Identity{first} // These have had the name, in order.
			var last newcomer
			var token string
			var recorded int
			for range 1 + random.IntN(2) {
				token = c.tokenWith(replacing("x"))
				recorded = len(c.accessLog())
				rivals := []newcomer{c.newNewcomer(), c.newNewcomer()}
				for range 4 {
					rivals[random.IntN(2)].joinFor(time.Duration(random.Int64N(int64(200*time.Millisecond)))>>random.IntN(6), token, "x")
					if c.RunFor(time.Duration(random.Int64N(int64(50 * time.Millisecond)))); random.IntN(4) == 0 {
						c.nodes[random.IntN(len(c.nodes))].restart()
					}
				}
				c.RunFor(patience)
				before := len(holders)
				for _, n := range rivals {
					if joined, err := n.join(token, "x").wait(); !errors.Is(err, ledgerlock.ErrDenied) {
						last, holders = n, append(holders, must.Get(joined, err).Credentials.Identity)
					}
				}
				must.Equal(t, len(holders), before+1)
				must.Equal(t, c.serves(holders[before-1]), false)
			}
			log := c.accessLog()
			c.restoreUnproven(d, b, log[:recorded+random.IntN(len(log)-recorded+1)*int(i%2)])

			oldKeysAreOut := func() {
				for _, old := range holders[:len(holders)-1] {
					must.Equal(t, c.serves(old), false)
				}
			}
			oldKeysAreOut()
			must.Equal(t, c.serves(bystander), true)
			must.Equal(t, c.serves(must.Get(last.join(token, "x").wait()).Credentials.Identity), true)
			oldKeysAreOut()
		})
	}
}

func TestARestoreKeepsTheOldKeyIfItsLogShowsThatNoTokenReplacedIt(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	_, old := c.joinedAs("x")
	d := c.newDesk()
	b := d.backUp(false)
	lapsing := replacing("x")
	lapsing.ExpiresIn = time.Second
	c.tokenWith(lapsing)
	c.RunFor(2 * time.Second)
	k := c.officer()
	get(k, func(ctx context.Context) (admin.Token, error) {
		_, token, err := k.Admin().CreateToken(ctx, replacing("x"))
		return k.Admin().RevokeToken(ctx, must.Get(token, err).ID)
	})
	c.restoreUnproven(d, b, c.accessLog())
	must.Equal(t, c.serves(old), true)
}

func TestARestoreKeepsTheKeyWhoseTokenTheAdminSaysIsUnused(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	_, kept := c.joinedAs("x")
	_, ended := c.joinedAs("y")
	c.joinedAs("z")
	unused := c.tokenWith(replacing("x"))
	c.tokenWith(replacing("y"))
	must.Get(c.newNewcomer().join(c.tokenWith(replacing("z")), "z").wait())
	d := c.newDesk()
	c.restoreStating(d, d.backUp(false), c.accessLog(), func(access *rescue.Access) {
		must.Fail(t, access.RevokeUnused([]string{"0123"}), "no token")
		must.Fail(t, access.RevokeUnused([]string{access.Table.Lookup("z").Token}), "has been used")
		must.Do(access.RevokeUnused(access.Table.TokensThatMayReplace("x")))
	})
	must.Equal(t, fmt.Sprint(c.serves(kept), c.serves(ended)), "true false")
	_, err := c.newNewcomer().join(unused, "x").wait()
	must.Fail(t, err, "revoked")
}

func TestATokenRefusesAnOldKeyThatNobodyHasRecorded(t *testing.T) {
	c := newCluster(t)
	old := c.newNewcomer()
	c.recordEntry(register.Entry{Identity: c.enrolledAs("x", old, "units/x/").Identity}) // Release 0.6 recorded no key.
	var broken error
	if _, err := old.join(c.tokenWith(replacing("x")), "x").wait(); err == nil {
		broken = errors.New("the replaced key has a new certificate")
	}
	known.Issue(t, "unrecorded-key-is-certified-again", broken)
}

// failingRecord is a record that can't be written. It calls a function first.
type failingRecord struct {
	admin.Recorder
	meanwhile func()
}

func (r failingRecord) Sync(context.Context) error {
	r.meanwhile()
	return errors.New("the record is out of reach")
}

// failToReplace returns the error of a call for a token that replaces x, which can't write the record.
func (c *cluster) failToReplace(meanwhile func(interrupt func())) (err error) {
	c.NewMachine("desk").Do(adminID, 2*patience, func(p *machine.Process) {
		ctx, cancel := p.WithTimeout(patience)
		defer cancel()
		pool := link.New(p, p, []string{c.a.Name, c.b.Name}, proof.NewVerifier(c.issuer.CA))
		defer pool.Close()
		terms := replacing("x")
		terms.Addresses = []string{c.a.Name}
		_, _, err = admin.On(p, c.issuer.CA.Cluster, pool, failingRecord{meanwhile: func() { meanwhile(cancel) }}).CreateToken(ctx, terms)
	})
	return err
}

func TestATokenThatMissesTheRecordEndsNoKey(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	_, old := c.joinedAs("x")
	d := c.newDesk()
	b := d.backUp(false)
	must.Fail(t, c.failToReplace(func(func()) {}), "has been revoked")
	must.Fail(t, c.failToReplace(func(interrupt func()) { interrupt() }), "has been revoked")
	c.restoreUnproven(d, b, c.accessLog())
	must.Equal(t, c.serves(old), true)
	must.Fail(t, c.failToReplace(func(func()) { each(c.nodes, (*server).kill) }), "run: ledgerlock token revoke")
}
