package enrolment

import (
	"context"
	"crypto"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// This file decides what a new certificate means for a name's earlier ones. Enrolling never ends a certificate,
// and never undoes a revocation unasked. So whatever would look as if it did either is refused.

// revocation returns the number of a name's last revocation, and whether the name has not been readmitted since.
func (e *Enrolment) revocation(name string) (number uint64, stands bool) {
	if e.Registrar == nil {
		return 0, false
	}
	entry := e.Registrar.entry(name)
	return entry.Revoked, entry.Revokes(entry.Enrolled)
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
	if stands && old != nil && pki.SameKey(old.Credentials.Certificate.PublicKey, p.Credentials.Certificate.PublicKey) {
		return fmt.Errorf("%q needs a new key, since its request has that of its revoked profile", id.Name)
	}
	if err := e.Registrar.known.CheckKey(id.Name, id.Enrolled, entryOf(p.Credentials).Key); err != nil {
		return err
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

// recallEndedKeys learns the noted keys of those names that have ever been revoked, since the register may lack them.
func (e *Enrolment) recallEndedKeys(names []string) error {
	if e.Request == "" {
		return nil
	}
	r := e.Registrar
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return e.enrolled(name) == 0 })
	return r.notes.EachKey(names, func(public crypto.PublicKey, id pki.Identity) {
		r.known.Hold(id.Name, id.Enrolled, pki.HashKey(public))
	})
}

// entryOf returns what the register is to have of a new certificate.
func entryOf(c *pki.Credentials) register.Entry {
	return register.Entry{Identity: c.Identity, Key: pki.HashKey(c.Certificate.PublicKey)}
}

// record enters certificates in the register, before any of them is written to a file.
func (e *Enrolment) record(ctx context.Context, certificates []register.Entry) error {
	if err := e.Registrar.record(ctx, certificates, recording{joined: e.Joined, keepApart: !e.OpenPrefix}); err != nil {
		return err
	}
	return e.checkReadmitted(ctx, certificates)
}

// checkReadmitted fails if a token has replaced a revoked name since it was looked up, so that the readmission has had no effect.
func (e *Enrolment) checkReadmitted(ctx context.Context, certificates []register.Entry) error {
	r, numbers := e.Registrar, map[string]uint64{}
	for _, c := range certificates {
		if c.Enrolled > r.entry(c.Name).Enrolled {
			numbers[c.Name] = c.Enrolled
		}
	}
	names := slices.Sorted(maps.Keys(numbers))
	if err := r.lookUp(ctx, names); err != nil {
		return err
	}
	for _, name := range names {
		if r.entry(name).Revokes(numbers[name]) {
			return fmt.Errorf("%q has been revoked or replaced meanwhile: check it with ledgerlock clients", name)
		}
	}
	return nil
}
