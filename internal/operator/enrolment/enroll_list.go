package enrolment

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

const profileSuffix = ".toml"

// SaveAll enrolls every name, and writes dir/NAME.toml. It writes nothing unless all of them can be enrolled.
// It keeps the profiles that an earlier run wrote on the same terms, so running it again finishes the job.
// See also manage.ErrMayBeChanged.
func (e *Enrolment) SaveAll(ctx context.Context, names []string, dir string, progress *Progress) error {
	return e.Registrar.unfinished(e.saveAll(ctx, names, dir, progress))
}

func (e *Enrolment) saveAll(ctx context.Context, names []string, dir string, progress *Progress) error {
	if err := e.checkApart(names); err != nil {
		return err
	}
	if err := e.lookUp(ctx, names); err != nil {
		return err
	}
	if err := e.checkPrefixes(ctx, names); err != nil {
		return err
	}
	certificates, issued := make([]register.Entry, len(names)), make([]Issued, len(names))
	return writeAll(ctx, len(names), progress, func(i int) (*newFile, error) {
		path := filepath.Join(dir, names[i]+profileSuffix)
		p, err := e.profile(names[i], path)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", names[i], err)
		}
		old, err := e.earlierProfile(path, names[i])
		switch {
		case err != nil:
			return nil, err
		case old == nil, e.revoked(old.Credentials.Identity), !p.Credentials.CA.Issued(old.Credentials.Certificate):
			certificates[i], issued[i] = entryOf(p.Credentials), issuedOf(p.Credentials)
			return &newFile{path: path, data: p.Marshal()}, e.checkEarlier(p, old)
		case !sameTerms(old, p):
			return nil, fmt.Errorf("%s has other prefixes or rights, or another key, and may be in use: remove it, or name another directory", path)
		}
		certificates[i], issued[i] = register.Entry{Identity: old.Credentials.Identity}, issuedOf(old.Credentials)
		return nil, e.checkNotEnded(p, old)
	}, func() error {
		if err := e.record(ctx, certificates); err != nil {
			return err
		}
		return e.noteIssued(ctx, issued...)
	})
}

func sameTerms(old, p *profile.Profile) bool {
	a, b := old.Credentials, p.Credentials
	return a.Identity.SameRights(b.Identity) && old.KeyFile == p.KeyFile &&
		(p.KeyFile == "" || pki.SameKey(a.Certificate.PublicKey, b.Certificate.PublicKey))
}

// checkApart refuses a pattern such as fleet/{name}, under which a1 could write the objects of a10.
func (e *Enrolment) checkApart(names []string) error {
	for _, pattern := range e.Prefixes() {
		if !strings.Contains(pattern, NamePlace) {
			continue
		}
		prefixes := make([]string, len(names))
		for i, name := range names {
			prefixes[i] = fill(pattern, name)
		}
		slices.Sort(prefixes)
		for i := 1; i < len(prefixes); i++ {
			if strings.HasPrefix(prefixes[i], prefixes[i-1]) {
				return fmt.Errorf("the prefix %q also covers %q, which is another client's: put a / after %s", prefixes[i-1], prefixes[i], NamePlace)
			}
		}
	}
	return nil
}
