package deploy

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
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
	// newest has the last key of each name, which is the one that its client is likely to use.
	newest map[string]pki.ClientKey
}

type joiner struct {
	name  string
	token *pb.Token
}

// claim is a key that the log says has joined with one of the admin's tokens.
type claim struct {
	joiner
	terms *pb.Enrolment
	key   pki.ClientKey
}

func newOnlineClients(ca []byte, tokens []string) *onlineClients {
	o := &onlineClients{ca: ca, tokens: map[string]*pb.Token{}, consents: map[joiner][][]byte{}, newest: map[string]pki.ClientKey{}}
	for _, id := range tokens {
		o.tokens[id] = nil
	}
	return o
}

// readOnlineClients reads the whole log. It fails if that lacks one of the named tokens, which may be misspelt.
func readOnlineClients(ctx context.Context, pool *link.Pool, ca []byte, noted, named []string) (*onlineClients, error) {
	found := newOnlineClients(ca, slices.Concat(noted, named))
	if err := readAccessLog(ctx, pool, found.add); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(named, func(id string) bool { return found.tokens[id] == nil }); i >= 0 {
		return nil, fmt.Errorf("nothing has changed, since the cluster has no token %.20q", named[i])
	}
	return found, nil
}

// readAccessLog visits every change of the cluster's access log, in order.
func readAccessLog(ctx context.Context, pool *link.Pool, visit func(*pb.AccessChange)) error {
	for state := (*pb.AccessState)(nil); ; {
		changes, next, err := pool.AccessChanges(ctx, state)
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
		for i, name := range c.Terms.Names {
			who, key := joiner{name, o.tokens[c.Token]}, pki.ClientKey(c.Keys[i])
			if who.token != nil && i < len(c.Consents) {
				o.consents[who] = append(o.consents[who], c.Consents[i])
			}
			if !slices.Equal(c.Ca, o.ca) {
				continue
			}
			if o.newest[name] = key; who.token != nil {
				o.claims = append(o.claims, claim{who, c.Terms, key})
			}
		}
	}
}

// joined returns the keys for which the admin's own tokens have signed.
func (o *onlineClients) joined() []enrolment.Issued {
	all, workers := make([]enrolment.Issued, len(o.claims)), runtime.GOMAXPROCS(0)
	var checking sync.WaitGroup
	for first := range workers {
		checking.Go(func() {
			for i := first; i < len(all); i += workers {
				if c := o.claims[i]; slices.ContainsFunc(o.consents[c.joiner], c.isProvenBy) {
					all[i] = enrolment.Issued{Name: c.name, Key: c.key}
				}
			}
		})
	}
	checking.Wait()
	return slices.DeleteFunc(all, func(issued enrolment.Issued) bool { return issued.Name == "" })
}

func (c claim) isProvenBy(consent []byte) bool {
	id, rights := register.Joining(c.token, c.name), register.IdentityIn(c.terms, c.name)
	id.Read, id.Write, id.Follow = rights.Read, rights.Write, rights.Follow
	public := pki.ConsentedKey(consent, c.token.Key, c.token.Ca, c.name)
	return public != nil && pki.ClientKeyFor(public, id) == c.key
}
