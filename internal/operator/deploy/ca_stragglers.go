package deploy

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Stragglers returns the sorted names of the joined clients that have yet to take the admin's CA, and could still do so by connecting.
// Retiring the former CA would shut them out. A name that has been revoked, or has connected with a new profile, is not among them.
// Unretired says that the former CA still counts, which the nodes of a restored cluster don't show.
// It calls progress for each change or revocation that it reads.
func (s CASurvey) Stragglers(ctx context.Context, admin *profile.Profile, progress func()) (names []string, unretired bool, _ error) {
	ca := admin.Credentials.CA
	if !ca.ListsClients {
		return nil, false, nil
	}
	pool := connect(admin)
	defer pool.Close()
	joined := newJoinedKeys(ca.Key())
	if err := readAccessLog(ctx, pool, func(change *pb.AccessChange) { joined.add(change); progress() }); err != nil {
		return nil, false, err
	}
	waiting := joined.listedAsFormer()
	unretired = len(s.In(ServesFormer)) > 0 || joined.lists.RestoredBeforeRetiring(ca.Key())
	if len(waiting) == 0 || !unretired {
		return nil, unretired, nil
	}
	for entry, err := range pool.Entries(ctx, "", true) {
		if err != nil {
			return nil, false, err
		}
		if progress(); entry.Revoked != 0 { // A readmission does not bring the joined key back.
			delete(waiting, entry.Name)
		}
	}
	return slices.Sorted(maps.Keys(waiting)), true, nil
}

// joinedKeys is what the access log says of the joined clients and one CA.
type joinedKeys struct {
	ca    ed25519.PublicKey
	lists *register.Table // This has only the CAs' lists of their predecessors' clients, and how far the last replacement is.
	// keys has each name's last key under another CA, or the zero key once it has shown a certificate of this one.
	keys map[string]pki.ClientKey
	// inTransit has the names that have been sent a certificate of this CA, and have not shown it since.
	inTransit map[string]bool
}

func newJoinedKeys(ca ed25519.PublicKey) *joinedKeys {
	return &joinedKeys{ca, register.NewTable(), map[string]pki.ClientKey{}, map[string]bool{}}
}

func (j *joinedKeys) add(change *pb.AccessChange) {
	j.lists.Apply(&pb.AccessChange{FormerClients: change.FormerClients, Event: change.Event, ReportedActs: change.ReportedActs})
	if slices.Equal(change.ConnectedCa, j.ca) {
		for _, name := range change.Connected {
			if _, known := j.keys[name]; known {
				j.arrive(name)
			}
		}
	}
	for _, c := range change.Certified {
		if c.InTransit && slices.Equal(c.Ca, j.ca) {
			for _, name := range c.Terms.Names {
				j.keys[name], j.inTransit[name] = pki.ClientKey{}, true
			}
			continue
		}
		for i, name := range c.Terms.Names {
			if last, known := j.keys[name]; slices.Equal(c.Ca, j.ca) {
				j.arrive(name)
			} else if c.Token != "" && (!known || last != pki.ClientKey{}) {
				j.keys[name] = pki.ClientKey(c.Keys[i])
			}
		}
	}
}

func (j *joinedKeys) arrive(name string) {
	j.keys[name] = pki.ClientKey{}
	delete(j.inTransit, name)
}

// listedAsFormer comes after the last add, and returns the names whose keys the CA lists.
func (j *joinedKeys) listedAsFormer() map[string]pki.ClientKey {
	maps.DeleteFunc(j.keys, func(name string, key pki.ClientKey) bool {
		if key == (pki.ClientKey{}) || j.inTransit[name] {
			return !j.inTransit[name]
		}
		listed, _ := j.lists.FormerClient(j.ca, key)
		return !listed
	})
	return j.keys
}
