package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func OpenRegistrar(cmd *cobra.Command, admin *ledgerlock.Profile) (*enrolment.Registrar, error) {
	if admin.Path == "" && admin.Credentials.Identity.FirstAdmin() {
		Note(cmd, "%v, so %s can't be brought up to date, and a restore may lack the latest revocations and settings. Run ledgerlock clients with admin.toml itself",
			ErrPiped, profile.RegisterDir)
	}
	return enrolment.OpenRegistrar(admin, func(format string, args ...any) { Note(cmd, format, args...) })
}

// Keeper keeps the admins' record. The time-out starts afresh at each step of a long job.
func (c *Invocation) Keeper() *adminrecord.Keeper {
	k := *c.keeper
	k.Progress = func() { c.Timer.Reset(c.Timeout) }
	return &k
}

// Admin is the client's, with the command's own Keeper.
func (c *Invocation) Admin() *admin.Client {
	return admin.On(host.Real, c.keeper.Admin.Credentials.CA.Cluster, c.keeper.Pool, c.Keeper())
}

// SyncRegister brings the first admin's copy of the register and the cluster's up to date with each other, with a time-out of its own.
// If a repeat could never succeed, because the copy is read-only or the cluster refuses its news, that gets a note and is no failure.
func (c *Invocation) SyncRegister(ctx context.Context) error {
	if !c.firstAdmin {
		return nil
	}
	var registrar *enrolment.Registrar
	admin, err := c.LoadProfile()
	if err == nil {
		registrar, err = OpenRegistrar(c.Cmd, admin)
	}
	if err == nil {
		defer registrar.Close()
		if err = registrar.Connect(ctx, c.Timeout); err == nil {
			err = registrar.Unsaved()
		}
	}
	if err == nil {
		return nil
	}
	err = fmt.Errorf("cannot bring %s up to date, so a restore may lack the latest revocations and settings: %w", profile.RegisterDir, err)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, link.ErrInvalid) {
		Note(c.Cmd, "%v", err)
		return nil
	}
	return fmt.Errorf("%w. Mend that, and run ledgerlock clients", err)
}

// SyncRegisterAfterChange is syncRegister for a command whose change may have been recorded, even if its time is up or it was interrupted.
// A restore knows of a revocation or a setting that is newer than its backup only from the admin's copy. It returns the change's failure, or else its own.
func (c *Invocation) SyncRegisterAfterChange(failure error) error {
	if failure == nil {
		if err := c.SyncRegister(c.Cmd.Context()); err != nil {
			return inForce(err)
		}
		return nil
	}
	const grace = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.Ctx), grace)
	defer cancel()
	if err := c.SyncRegister(ctx); err != nil {
		Note(c.Cmd, "%v", err)
	}
	return failure
}

// NoteAccess is syncRegister for a command that succeeds even if the copy can't be written.
func (c *Invocation) NoteAccess() {
	if err := c.SyncRegister(c.Cmd.Context()); err != nil {
		Note(c.Cmd, "%v", err)
	}
}

// inForce words the failure to record a change that the cluster has made.
func inForce(unrecorded error) error {
	return fmt.Errorf("the change is in force, but this command %w", unrecorded)
}

// operatorCommands are all that an operator may run. The nodes refuse its other calls. This list also covers
// the commands that would otherwise show part of an answer, from the little that nodes tell an operator.
var operatorCommands = []string{"status", "page", "keys status", "shard list"}

func checkOperator(cmd *cobra.Command, p *ledgerlock.Profile) error {
	_, path, _ := strings.Cut(cmd.CommandPath(), " ")
	if who := p.Credentials.Identity; who.Role == pki.Operator && !slices.Contains(operatorCommands, path) {
		return fmt.Errorf("%w: %s may not do this, and can only run: %s", ledgerlock.ErrDenied, who, strings.Join(operatorCommands, ", "))
	}
	return nil
}
