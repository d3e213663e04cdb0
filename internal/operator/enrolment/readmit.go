package enrolment

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// This file decides what a new certificate means for a name's earlier ones. Enrolling never ends a certificate,
// and never undoes a revocation unasked. So whatever would look as if it did either is refused.

// revocation returns the number of a name's last revocation, and whether the name has not been readmitted since.
func (e *Enrolment) revocation(name string) (number uint64, stands bool) {
	if e.Registrar == nil {
		return 0, false
	}
	entry := e.Registrar.entry(name)
	return entry.Revoked, entry.Revoked > entry.Enrolled
}

// enrolled returns the revocation number for a name's new certificate.
func (e *Enrolment) enrolled(name string) uint64 {
	number, _ := e.revocation(name)
	return number
}

// revoked reports whether a certificate is known to be revoked.
func (e *Enrolment) revoked(id pki.Identity) bool {
	number, _ := e.revocation(id.Name)
	return id.Enrolled < number
}

// checkNotEnded refuses a new profile whose rights would bring back to life an old one that narrowing has ended. Old may be nil.
func (e *Enrolment) checkNotEnded(p, old *profile.Profile) error {
	if old == nil || e.Registrar == nil {
		return nil
	}
	if id := &old.Credentials.Identity; !e.revoked(*id) && e.Registrar.entry(id.Name).Supersedes(id) && p.Credentials.Identity.Covers(*id) {
		return fmt.Errorf("%q has been given fewer rights, and these would let its ended profile back in: "+
			"leave it out, or revoke the name first, and then enroll it with --readmit", id.Name)
	}
	return nil
}

// checkEarlier refuses a new profile that would readmit its name unasked, or leave a wider certificate valid.
// Old is the profile that it replaces, or nil. It may be the only trace of a certificate from before the register.
func (e *Enrolment) checkEarlier(p, old *profile.Profile) error {
	id := p.Credentials.Identity
	if id.Name == pki.FirstAdminName {
		return fmt.Errorf("%q is the first admin's name, whose rights can't be changed: choose another", id.Name)
	}
	if err := e.checkNotEnded(p, old); err != nil {
		return err
	}
	if entry := e.Registrar.entry(id.Name); entry.Token != "" && !e.revoked(entry.Identity) && (!e.Joined || id.Role != pki.Client) {
		return fmt.Errorf("%q has joined with token %s, and whoever did that would get these rights too. If that is meant, add --joined, "+
			"which needs a client's role. Otherwise revoke the name first, and then enroll it with --readmit", id.Name, entry.Token)
	}
	number, stands := e.revocation(id.Name)
	if old != nil {
		stands = e.revoked(old.Credentials.Identity)
	}
	switch {
	case e.Readmit:
	case e.Request != "" && number != 0:
		return fmt.Errorf("%q has been revoked: make sure that its request is for a new key, and then add --readmit", id.Name)
	case stands:
		return fmt.Errorf("%q has been revoked: leave it out, or add --readmit to let it back in", id.Name)
	}
	var earlier []pki.Identity
	if entry := e.Registrar.entry(id.Name); entry.Role != "" {
		earlier = append(earlier, entry.Identity)
	}
	if old != nil {
		earlier = append(earlier, old.Credentials.Identity)
	}
	for _, other := range earlier {
		if !e.revoked(other) && !id.Covers(other) {
			return fmt.Errorf("%q has other prefixes or another role (%s), and that certificate would stay valid: "+
				"revoke the name first, and then enroll it with --readmit", id.Name, other.Rights())
		}
	}
	return nil
}

// record enters certificates in the register, before any of them is written to a file.
func (e *Enrolment) record(ctx context.Context, certificates []pki.Identity) error {
	return e.Registrar.record(ctx, certificates, recording{joined: e.Joined, keepApart: !e.OpenPrefix})
}
