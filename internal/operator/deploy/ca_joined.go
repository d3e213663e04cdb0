package deploy

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Only the access log has the keys of the clients that have joined. The thief could make tokens too, but has no secret of the admin's.
// So the new CA lists those keys that have joined with a token which the admin has noted, or names.

// onlineClients is what the access log says of the keys that the online issuer certifies under one CA.
type onlineClients struct {
	// joined have joined with the admin's own tokens.
	joined []enrolment.Issued
	// newest has the last key of each name, which is the one that its client is likely to use.
	newest map[string]pki.ClientKey
}

// readOnlineClients reads the whole log. It fails if that lacks one of the named tokens, which may be misspelt.
func readOnlineClients(ctx context.Context, pool *link.Pool, ca []byte, noted, named []string) (*onlineClients, error) {
	found, own := &onlineClients{newest: map[string]pki.ClientKey{}}, map[string]bool{}
	for _, id := range slices.Concat(noted, named) {
		own[id] = true
	}
	missing := slices.Clone(named)
	for state := (*pb.AccessState)(nil); ; {
		changes, next, err := pool.AccessChanges(ctx, state)
		if state = next; err != nil {
			return nil, err
		} else if len(changes) == 0 {
			break
		}
		for _, encoded := range changes {
			change := new(pb.AccessChange)
			if err := change.UnmarshalVT(encoded); err != nil {
				return nil, err
			}
			if change.Token != nil {
				missing = slices.DeleteFunc(missing, func(id string) bool { return id == pki.KeyID(change.Token.Key) })
			}
			for _, c := range change.Certified {
				if slices.Equal(c.Ca, ca) {
					found.add(c, own[c.Token])
				}
			}
		}
	}
	if len(missing) > 0 {
		return nil, fmt.Errorf("nothing has changed, since the cluster has no token %.20q", missing[0])
	}
	return found, nil
}

func (o *onlineClients) add(c *pb.Certified, own bool) {
	for i, name := range c.Terms.Names {
		if o.newest[name] = pki.ClientKey(c.Keys[i]); own {
			o.joined = append(o.joined, enrolment.Issued{Name: name, Key: o.newest[name]})
		}
	}
}
