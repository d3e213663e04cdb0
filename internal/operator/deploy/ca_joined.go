package deploy

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Only the access log has the keys of the clients that have joined. The thief could make tokens too, and as a node could record anything,
// but has no secret of the admin's. So the new CA lists those keys that have the signature of a token which the admin has noted, or names.

// onlineClients is what the access log says of the keys that the online issuer certifies under one CA.
type onlineClients struct {
	ca []byte
	// tokens are the admin's own, by their IDs. One is nil until the log has shown it.
	tokens map[string]*pb.Token
	// consents has what each join with those tokens has recorded. A name has several only if some are forged, or it has joined again after a restore.
	consents map[joiner][][]byte
	claims   []claim
	// earlier has the keys that joined with those tokens under other CAs.
	earlier []claim
	// recorded has all the keys of each name, with their terms. Any of them may be in use.
	recorded map[string][]claim
}

type joiner struct {
	name  string
	token *pb.Token
}

// claim is a key that the log has. Its token is nil, unless the log says that it has joined with one of the admin's.
type claim struct {
	joiner
	terms *pb.Enrolment
	key   pki.ClientKey
}

func newOnlineClients(ca []byte, tokens []string) *onlineClients {
	o := &onlineClients{ca: ca, tokens: map[string]*pb.Token{}, consents: map[joiner][][]byte{}, recorded: map[string][]claim{}}
	for _, id := range tokens {
		o.tokens[id] = nil
	}
	return o
}

// readAccessLog visits every change of the cluster's access log, in order.
func readAccessLog(ctx context.Context, pool *link.Pool, visit func(*pb.AccessChange)) error {
	for state := (*pb.AccessState)(nil); ; {
		changes, next, err := manage.AccessChanges(ctx, pool, state)
		if state = next; err != nil || len(changes) == 0 {
			return err
		}
		for _, encoded := range changes {
			change := new(pb.AccessChange)
			if err := change.UnmarshalVT(encoded); err != nil {
				return err
			}
			visit(change)
		}
	}
}

func (o *onlineClients) add(change *pb.AccessChange) {
	id := pki.KeyID(change.Token.GetKey())
	if known, own := o.tokens[id]; own && known == nil {
		o.tokens[id] = change.Token
	}
	for _, c := range change.Certified {
		if c.Interim { // It has ended before this CA can be replaced.
			continue
		}
		for i, name := range c.Terms.Names {
			who, key := joiner{name, o.tokens[c.Token]}, pki.ClientKey(c.Keys[i])
			if who.token != nil && i < len(c.Consents) {
				o.consents[who] = append(o.consents[who], c.Consents[i])
			}
			if !slices.Equal(c.Ca, o.ca) {
				if who.token != nil {
					o.earlier = append(o.earlier, claim{who, c.Terms, key})
				}
				continue
			}
			if o.recorded[name] = append(o.recorded[name], claim{who, c.Terms, key}); who.token != nil {
				o.claims = append(o.claims, claim{who, c.Terms, key})
			}
		}
	}
}

// addKept comes after the last add. The joined keys that this CA has kept from its predecessor are its clients, though they have yet to connect.
func (o *onlineClients) addKept(table *register.Table) {
	lists := func(key pki.ClientKey) bool {
		listed, _ := table.FormerClient(o.ca, key)
		return listed
	}
	if !lists(pki.AllJoined) {
		return
	}
	for _, c := range slices.DeleteFunc(o.earlier, func(c claim) bool { return len(o.recorded[c.name]) > 0 || !lists(c.key) }) {
		o.claims, o.recorded[c.name] = append(o.claims, c), append(o.recorded[c.name], c)
	}
	o.earlier = nil
}

// provenJoin is a key, with the token that has signed for it.
type provenJoin struct {
	enrolment.Issued
	token *pb.Token
}

// joined returns the keys for which the admin's own tokens have signed.
func (o *onlineClients) joined() []provenJoin {
	all, workers := make([]provenJoin, len(o.claims)), runtime.GOMAXPROCS(0)
	var checking sync.WaitGroup
	for first := range workers {
		checking.Go(func() {
			for i := first; i < len(all); i += workers {
				c := o.claims[i]
				all[i] = provenJoin{c.provenBy(o.consents[c.joiner]), c.token}
			}
		})
	}
	checking.Wait()
	return slices.DeleteFunc(all, func(j provenJoin) bool { return j.Name == "" })
}

// provenBy returns the key, if one of the token's signatures is for it.
func (c claim) provenBy(consents [][]byte) enrolment.Issued {
	id := register.Joining(c.token, c.name).WithRights(register.IdentityIn(c.terms, c.name))
	for _, consent := range consents {
		if public := pki.ConsentedKey(consent, c.token.Key, c.token.Ca, c.name); public != nil && pki.ClientKeyFor(public, id) == c.key {
			return enrolment.Issued{Name: c.name, Key: c.key, Subject: pki.SubjectOf(public, id)}
		}
	}
	return enrolment.Issued{}
}
