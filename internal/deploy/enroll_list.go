package deploy

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/profile"
)

const profileSuffix = ".toml"

// SaveAll enrolls every name, and writes dir/NAME.toml. It writes nothing unless all of them can be enrolled.
// It keeps the profiles that an earlier run wrote on the same terms, unless they are revoked,
// so running it again finishes the job.
func (e *Enrolment) SaveAll(ctx context.Context, names []string, dir string, progress *Progress) error {
	if err := e.checkApart(names); err != nil {
		return err
	}
	return writeAll(ctx, len(names), progress, func(i int) (*newFile, error) {
		p, err := e.profile(names[i])
		if err != nil {
			return nil, fmt.Errorf("%s: %w", names[i], err)
		}
		path := filepath.Join(dir, names[i]+profileSuffix)
		switch old, err := earlierProfile(path, p); {
		case err != nil:
			return nil, err
		case old == nil, old.Credentials.Identity.Enrolled < e.Revocations[names[i]]:
			return &newFile{path: path, data: p.Marshal()}, e.checkReadmission(names[i])
		case !sameTerms(old, p):
			return nil, fmt.Errorf("%s has other prefixes or another key, and may be in use: remove it, or name another directory", path)
		}
		return nil, nil
	})
}

func sameTerms(old, p *profile.Profile) bool {
	a, b := old.Credentials, p.Credentials
	return slices.Equal(a.Identity.Read, b.Identity.Read) && slices.Equal(a.Identity.Write, b.Identity.Write) && old.KeyFile == p.KeyFile &&
		(p.KeyFile == "" || b.Certificate.PublicKey.(ed25519.PublicKey).Equal(a.Certificate.PublicKey))
}

// checkApart refuses a pattern such as fleet/{name}, under which a1 could write the objects of a10.
func (e *Enrolment) checkApart(names []string) error {
	for _, pattern := range slices.Concat(e.Read, e.Write) {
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
