package renewal

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A profile may be read-only, or no file at all. Its renewed certificate then goes into the state directory, after the CA's, in DER.
// That file holds no secret. It is named after the profile's own certificate, so it ceases to count once the profile is replaced.

// StateDir returns a client's state directory, which it makes first if asked to. It is nil if the client has none.
type StateDir func(create bool) (host.Dir, error)

func fileFor(stored *pki.Credentials) string { return "renewed-" + pki.KeyID(stored.Certificate.Raw) }

// keep has this process and later ones use renewed credentials in the place of stored ones.
func keep(p *profile.Renewal, state StateDir, stored, renewed *pki.Credentials) error {
	defer p.Hold(stored, renewed)
	unwritten := p.Write(stored, renewed)
	if unwritten == nil || !p.Stored().Certificate.Equal(stored.Certificate) {
		return nil
	}
	dir, err := host.Dir(nil), errors.New("there is no state directory")
	if state != nil {
		dir, err = state(true)
	}
	if name := fileFor(stored); err == nil {
		err = host.WriteUsersFile(dir, name, name+"."+rand.Text(), slices.Concat(renewed.CA.Certificate.Raw, renewed.Certificate.Raw))
	}
	if err != nil {
		return unsavedError{fmt.Errorf("the renewed certificate is only in memory: %w, and %w", unwritten, err)}
	}
	return nil
}

// Move keeps in one state directory the certificate that another has for a profile, unless it has one that is as late.
func Move(p *profile.Renewal, from, to StateDir) {
	before := p.Credentials.Current()
	Recall(p, from)
	found := p.Credentials.Current()
	if Recall(p, to); found != before && p.Credentials.Current() == found {
		_ = keep(p, to, p.Stored(), found) // This process has it all the same, and the next tries again.
	}
}

// Recall takes up the certificate that the state directory has for a profile, unless this process has a later one.
// A file that can't be read counts as none, and the next renewal replaces it.
func Recall(p *profile.Renewal, state StateDir) {
	if state == nil {
		return
	}
	dir, err := state(false)
	if err != nil {
		return
	}
	stored := p.Stored()
	data, _ := host.ReadFile(dir, fileFor(stored))
	both, _ := x509.ParseCertificates(data)
	if len(both) != 2 {
		return
	}
	ca, err := pki.ParseCA(both[0].Raw)
	if err != nil || !ca.SameCluster(stored.CA) || !ca.Issued(ca.Certificate) {
		return
	}
	saved, err := pki.NewCredentials(ca, both[1].Raw, stored.Key)
	if err != nil || !stored.SameHolder(saved) {
		return
	}
	// The file is a renewal of the stored certificate, whatever the clocks that have dated the two.
	current := p.Credentials.Current()
	if gains := current.Certificate.Equal(stored.Certificate) && !stored.Identity.Covers(saved.Identity); !gains && saved.Identity.Expires.Before(current.Identity.Expires) {
		return
	}
	if saved.Enrolled = stored.Enrolled; stored.Identity.Online == nil {
		saved.Enrolled = stored.Certificate
	}
	p.Hold(stored, saved)
}
