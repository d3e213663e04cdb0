// Package errcode gives the library's errors the stable codes that the command and the gateway show in JSON.
// Scripts match on them, so none may change its meaning.
package errcode

import (
	"errors"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// known is in order: the first that matches counts.
var known = []struct {
	code string
	errs []error
}{
	{"denied", []error{ledgerlock.ErrDenied, profile.ErrNotIssuer, transport.ErrCertificate}},
	{"invalid", []error{ledgerlock.ErrInvalid, proof.ErrObjectName, ledgerlock.ErrIDInUse, ledgerlock.ErrOldAgent, admin.ErrNotRevocable}},
	{"not_found", []error{ledgerlock.ErrNotFound, ledgerlock.ErrNoRollout, ledgerlock.ErrNoObject, ledgerlock.ErrNoMatch, admin.ErrNoToken}},
	{"dropped", []error{ledgerlock.ErrDropped}},
	{"damaged", []error{ledgerlock.ErrDamaged}},
	{"too_old", []error{ledgerlock.ErrTooOld}},
	{"over_quota", []error{ledgerlock.ErrOverQuota}},
	{"lost", []error{ledgerlock.ErrLost}},
	{"rolled_back", []error{ledgerlock.ErrRolledBack}},
	{"bad_proof", []error{ledgerlock.ErrBadProof}},
	{"in_use", []error{host.ErrLocked}},
}

// Of returns an error's code, or "" if it has none.
func Of(err error) string {
	for _, k := range known {
		if slices.ContainsFunc(k.errs, func(target error) bool { return errors.Is(err, target) }) {
			return k.code
		}
	}
	return ""
}

// All returns every code that Of can.
func All() (codes []string) {
	for _, k := range known {
		codes = append(codes, k.code)
	}
	return codes
}
