package enrolment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The first admin's copy of the access log is what a restore has of the changes after its backup. Bringing it up to date
// reads only its last change, and appends the cluster's later ones.

func (r *Registrar) logName() string { return filepath.Base(r.copyPath()) + ".access" }

// readLogCopy visits the changes up to any damage. An interrupted write leaves some, and the next exchange mends it.
func (r *Registrar) readLogCopy(visit func(*pb.AccessChange, []byte, *pb.AccessState)) error {
	if r.copyPath() == "" {
		return nil
	}
	dir := filepath.Dir(r.copyPath())
	f, err := folder.ReadOnly(dir).Open(r.logName())
	if err == nil {
		defer f.Close()
		err = register.ReadLog(f, visit)
	}
	switch path := filepath.Join(dir, r.logName()); {
	case errors.Is(err, register.ErrDamaged):
		r.note("%s is damaged or cut short, and may lack the latest changes", path)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Log returns the changes that the admin's copy has.
func (r *Registrar) Log() (changes [][]byte, err error) {
	err = r.readLogCopy(func(_ *pb.AccessChange, encoded []byte, _ *pb.AccessState) { changes = append(changes, encoded) })
	return changes, err
}

// lookUpInCopy reads the whole file, and keeps only what it says of some names.
func (r *Registrar) lookUpInCopy(names []string) error {
	wanted := make(map[string]bool, len(names))
	for _, name := range names {
		wanted[name] = true
	}
	keep := func(names *[]string) {
		*names = slices.DeleteFunc(*names, func(name string) bool { return !wanted[name] })
	}
	return r.readLogCopy(func(change *pb.AccessChange, _ []byte, _ *pb.AccessState) {
		for _, c := range change.Certified {
			change.Enrolments = append(change.Enrolments, c.Terms)
		}
		for _, terms := range change.Enrolments {
			keep(&terms.Names)
		}
		for _, revocation := range change.Revocations {
			keep(&revocation.Names)
		}
		keep(&change.Connected)
		change.FormerClients, change.Certified = nil, nil
		r.inLog.Apply(change)
	})
}

// updateLogCopy needs the directory's lock.
func (r *Registrar) updateLogCopy(ctx context.Context, dir host.Dir) error {
	f, err := dir.Open(r.logName())
	if err == nil {
		err = errors.Join(r.appendNews(ctx, f), f.Close())
	}
	switch {
	case errors.Is(err, register.ErrDamaged), errors.Is(err, link.ErrOtherLog):
		// The cluster may have been restored without this copy, and lack revocations that it has.
		old := register.NewTable()
		if err := r.readLogCopy(func(change *pb.AccessChange, _ []byte, _ *pb.AccessState) { old.Apply(change) }); err != nil {
			return err
		}
		if err := errors.Join(r.sendLacking(ctx, old.WithoutJoins()), r.revokeTokensOf(ctx, old)); err != nil {
			return err
		}
	case !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return host.Replace(dir, r.logName(), r.logName()+".tmp", func(f host.File) error {
		host.LeaveToOwner(dir, f, r.logName())
		if _, err := register.WriteChanges(f, 0, nil); err != nil {
			return err
		}
		return r.appendNews(ctx, f)
	})
}

// revokeTokensOf has the cluster revoke the tokens that another log has.
func (r *Registrar) revokeTokensOf(ctx context.Context, other *register.Table) (err error) {
	for token := range other.Tokens("") {
		if token.Revoked && err == nil {
			err = r.bounded(ctx, func(ctx context.Context) error {
				reply, err := r.pool.AskAccess(ctx, &pb.AccessCall{Call: &pb.AccessCall_RevokeToken{RevokeToken: pki.KeyID(token.Token.Key)}})
				r.goal = max(r.goal, reply.GetState().GetNumber())
				return err
			})
		}
	}
	return err
}

// appendNews appends the cluster's changes that follow a file's last one.
func (r *Registrar) appendNews(ctx context.Context, f host.File) error {
	end, last, err := register.ReadEnd(f)
	if err != nil {
		return err
	}
	// It ends with the last change as of the exchange, since others may go on for ever. It asks at least once, to check that the logs agree.
	for first := true; err == nil && (first || last.GetNumber() < max(r.cluster.Access.GetNumber(), r.goal)); first = false {
		err = r.bounded(ctx, func(ctx context.Context) (err error) {
			var changes [][]byte
			if changes, last, err = r.pool.AccessChanges(ctx, last); err == nil {
				end, err = register.WriteChanges(f, end, changes)
			}
			return err
		})
	}
	return errors.Join(err, f.Sync())
}
