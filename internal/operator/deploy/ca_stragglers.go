package deploy

import (
	"context"
	"crypto/ed25519"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Stragglers are the clients from before a replacement of the CA that have not been seen with the new one. A revoked name is not among them.
type Stragglers struct {
	// Joined would take the new CA by connecting, and Enrolled need a profile from the admin. Both are sorted.
	Joined, Enrolled []string
	// Unretired says that the former CA still counts, which the nodes of a restored cluster don't show. Retiring it shuts these clients out.
	Unretired bool
}

// Stragglers reads the access log for the admin's CA, and calls progress for each change.
func (s CASurvey) Stragglers(ctx context.Context, admin *profile.Profile, progress func()) (found Stragglers, _ error) {
	ca := admin.Credentials.CA
	if !ca.ListsClients {
		return found, nil
	}
	pool := connect(admin)
	defer pool.Close()
	joined, enrolled := newJoinedKeys(ca.Key()), newEnrolledNames(ca.Key())
	var err error
	enrolled.table.InBulk(func() {
		err = readAccessLog(ctx, pool, func(change *pb.AccessChange) {
			joined.add(change)
			enrolled.add(change)
			progress()
		})
	})
	if err != nil {
		return found, err
	}
	found.Joined = slices.DeleteFunc(slices.Sorted(maps.Keys(joined.listedAsFormer())), func(name string) bool {
		e := enrolled.table.Lookup(name)
		return e.State() != register.Admitted || e.Token == "" // A readmission does not bring the joined key back.
	})
	found.Enrolled = enrolled.unseen(time.Now())
	found.Unretired = len(s.In(ServesFormer)) > 0 || joined.lists.RestoredBeforeRetiring(ca.Key())
	return found, nil
}

// enrolledNames is what the access log says of the enrolled clients and one CA.
type enrolledNames struct {
	ca    ed25519.PublicKey
	table *register.Table
	// earlier has the names from before the CA's list that have been neither revoked nor renewed under the CA since.
	earlier map[string]bool
	listed  bool
}

func newEnrolledNames(ca ed25519.PublicKey) *enrolledNames {
	return &enrolledNames{ca: ca, table: register.NewTable(), earlier: map[string]bool{}}
}

func (n *enrolledNames) add(change *pb.AccessChange) {
	n.table.Apply(change)
	n.listed = n.listed || slices.Equal(change.FormerClients.GetCa(), n.ca)
	mark := func(names []string, earlier bool) {
		for _, name := range names {
			n.earlier[name] = earlier
		}
	}
	if !n.listed {
		mark(change.Connected, true)
		for _, terms := range change.Enrolments {
			mark(terms.Names, true)
		}
		return
	}
	for _, revocation := range change.Revocations {
		mark(revocation.Names, false)
	}
	for _, c := range change.Certified {
		if slices.Equal(c.Ca, n.ca) && !c.Interim {
			mark(c.Terms.Names, false)
		}
	}
}

// unseen comes after the last add.
func (n *enrolledNames) unseen(now time.Time) (names []string) {
	for e := range n.table.Entries("", "") {
		if n.earlier[e.Name] && e.Token == "" && isServed(e, now) && !n.table.ConnectedUnder(n.ca, e.Name) {
			names = append(names, e.Name)
		}
	}
	return names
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
		if c.Interim {
			continue
		}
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
