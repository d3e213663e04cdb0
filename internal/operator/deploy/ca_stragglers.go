package deploy

import (
	"context"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Stragglers returns the sorted names of the joined clients that have yet to take the admin's CA, and could still do so by connecting.
// Retiring the former CA would shut them out. One that the admin has since revoked, or has enrolled under its CA, is not among them.
func (s CASurvey) Stragglers(ctx context.Context, admin *profile.Profile) ([]string, error) {
	ca := admin.Credentials.CA
	if !ca.ListsClients || len(s.In(ServesFormer)) == 0 {
		return nil, nil
	}
	pool := connect(admin)
	defer pool.Close()
	table, waiting, served := register.NewTable(), map[string]pki.ClientKey{}, map[string]bool{}
	note := func(change *pb.AccessChange) {
		table.Apply(change)
		for _, c := range change.Certified {
			for i, name := range c.Terms.Names {
				if slices.Equal(c.Ca, ca.Key()) {
					served[name] = true
				} else if c.Token != "" {
					waiting[name] = pki.ClientKey(c.Keys[i])
				}
			}
		}
	}
	var err error
	if table.InBulk(func() { err = readAccessLog(ctx, pool, note) }); err != nil {
		return nil, err
	}
	registrar, err := enrolment.OpenRegistrar(admin, func(string, ...any) {})
	if err != nil {
		return nil, err
	}
	enrolled, _, err := registrar.Issued()
	for _, issued := range enrolled {
		served[issued.Name] = true
	}
	maps.DeleteFunc(waiting, func(name string, key pki.ClientKey) bool {
		listed, _ := table.FormerClient(ca.Key(), key)
		entry := table.Lookup(name)
		return served[name] || !listed || entry.Revoked > entry.Enrolled
	})
	return slices.Sorted(maps.Keys(waiting)), err
}
