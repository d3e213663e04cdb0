package profile

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A certificate that a client has renewed goes into its profile. If the CA issued the one before, that stays, and the new one follows it
// in the same field. An earlier release reads only the first, and a cluster that was restored from before the renewal knows only the first.

// withRenewal returns the credentials of the second certificate in a field, unless the first lasts longer, or the second is not for it.
// An admin's renew replaces only the first.
func withRenewal(first *pki.Credentials, field []byte) *pki.Credentials {
	blocks := certificateText.FindAll(field, 2)
	if len(blocks) < 2 {
		return first
	}
	der, _ := ParseCertificate(blocks[1]) // NewCredentials refuses nothing at all.
	second, err := pki.NewCredentials(first.CA, der, first.Key)
	if err != nil || !first.SameHolder(second) || second.Identity.Expires.Before(first.Identity.Expires) {
		return first
	}
	second.Enrolled = first.Certificate
	return second
}

// Renewal is what the clients of one Profile share, so that all of them show a certificate that any has renewed, even if no file has it.
type Renewal struct {
	// Credentials follow both the profile's file and the renewals.
	Credentials *pki.Credentials

	stored *pki.Credentials // These follow only the file.
	path   string
	held   atomic.Pointer[heldRenewal]
	last   atomic.Pointer[pki.Credentials]
	// dropped is a renewed certificate that the cluster has refused for good, or nil.
	dropped atomic.Pointer[x509.Certificate]
}

// heldRenewal counts for as long as the profile has the certificate that it had then.
type heldRenewal struct {
	stored  *x509.Certificate
	renewed *pki.Credentials
}

// Renewal returns the profile's. A profile that was put together by hand gets a new one each time.
func (p *Profile) Renewal() *Renewal {
	if p.sharesRenewal() {
		return p.renewal
	}
	r := &Renewal{Credentials: new(*p.Credentials), stored: p.Credentials, path: p.Path}
	r.Credentials.Renewed = r.current
	r.last.Store(r.Credentials)
	return r
}

func (p *Profile) sharesRenewal() bool {
	return p.renewal != nil && p.renewal.Credentials == p.Credentials
}

// ShareRenewal makes the profile's Credentials follow its clients' renewals, and returns it. One that was read does so already.
func (p *Profile) ShareRenewal() *Profile {
	if p != nil && p.Credentials.Identity.Role == pki.Client {
		p.renewal = p.Renewal()
		p.Credentials = p.renewal.Credentials
	}
	return p
}

// current returns the same pointer for as long as nothing changes, which lets TLS sessions resume.
func (r *Renewal) current() *pki.Credentials {
	now := r.Stored()
	if held := r.held.Load(); held != nil && held.stored.Equal(now.Certificate) {
		now = held.renewed
	}
	if last := r.last.Load(); last.Certificate.Equal(now.Certificate) && last.CA.Certificate.Equal(now.CA.Certificate) {
		return last
	}
	r.last.Store(now)
	return now
}

// Stored returns the credentials that the profile itself has now.
func (r *Renewal) Stored() *pki.Credentials { return r.stored.Current() }

// Hold puts renewed credentials in the place of stored ones, in this process.
func (r *Renewal) Hold(stored, renewed *pki.Credentials) {
	if !renewed.Certificate.Equal(r.dropped.Load()) {
		r.held.Store(&heldRenewal{stored.Certificate, renewed})
	}
}

// Drop gives up renewed credentials that the cluster refuses for good, if the stored ones are from the same CA, and last longer.
// It reports whether the stored ones count from now on.
func (r *Renewal) Drop(refused *pki.Credentials) bool {
	stored := r.Stored()
	if !stored.CA.Key().Equal(refused.CA.Key()) || !stored.Identity.Expires.After(refused.Identity.Expires) {
		return false
	}
	r.dropped.Store(refused.Certificate)
	if held := r.held.Load(); held != nil && held.renewed.Certificate.Equal(refused.Certificate) {
		r.held.CompareAndSwap(held, nil)
	}
	return true
}

// Write does so in the profile's file, atomically, and keeps its comments and its access. It leaves a file alone that has
// another certificate by now, or that this process may not write.
func (r *Renewal) Write(stored, renewed *pki.Credentials) error {
	if r.path == "" {
		return errors.New("the profile is not a plain file")
	}
	f, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	before, err := ReadFile(r.path, MaxFile)
	if err != nil {
		return err
	}
	after := withCertificate(before, renewed)
	if !holds(before, stored) || !holds(after, renewed) {
		return errChanged
	}
	name := filepath.Base(r.path)
	return host.Replace(host.DirAt(filepath.Dir(r.path)), name, "."+rand.Text(), func(file host.File) error {
		access, err := host.ReadAccess(r.path, info)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(after, 0)
		if err = errors.Join(err, access.Apply(file), file.Sync()); err != nil {
			return err
		}
		if now, _ := ReadFile(r.path, MaxFile); !bytes.Equal(now, before) { // The sync may have taken long.
			return errChanged
		}
		return nil
	})
}

var errChanged = errors.New("the profile has been changed")

func holds(text []byte, c *pki.Credentials) bool {
	p, err := parse(text, "", c.Key)
	return err == nil && p.Credentials.Certificate.Equal(c.Certificate)
}

// withCertificate returns a profile's text with the CA and the certificates of some credentials.
func withCertificate(text []byte, c *pki.Credentials) []byte {
	text = ReplaceCA(Text(text), c.CA)
	own := slices.DeleteFunc(certificateText.FindAllIndex(text, -1), func(at []int) bool {
		_, err := ParseCA(text[at[0]:at[1]])
		return err == nil
	})
	if len(own) == 0 {
		return text
	}
	return slices.Concat(text[:own[0][0]], bytes.TrimSpace(certificatesPEM(c)), text[own[len(own)-1][1]:])
}

// certificatesPEM is the profile's field for a holder's certificates.
func certificatesPEM(c *pki.Credentials) []byte {
	if c.Enrolled == nil {
		return CertificatePEM(c.Certificate)
	}
	return append(CertificatePEM(c.Enrolled), CertificatePEM(c.Certificate)...)
}
