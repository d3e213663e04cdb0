package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// NewRegistrar is enrolment.NewRegistrar for a command.
func (f *ClientFlags) NewRegistrar(cmd *cobra.Command, admin *ledgerlock.Profile) *enrolment.Registrar {
	if admin.Path == "" {
		Note(cmd, "%v, so the keys can't be noted in %s. Keep these profiles, since keys ca rotate would need them", ErrPiped, profile.RegisterDir)
	}
	return enrolment.NewRegistrar(cmd.Context(), admin, f.Timeout, func(format string, args ...any) { Note(cmd, format, args...) })
}

// Keeper keeps the admins' record. The time-out starts afresh at each step of a long job.
func (c *Invocation) Keeper() *adminrecord.Keeper {
	k := *c.keeper
	k.Progress = func() {
		if c.Timer.Stop() { // One that the command has stopped stays so.
			c.Timer.Reset(c.Timeout)
		}
	}
	return &k
}

// Admin is the client's, with the command's own Keeper.
func (c *Invocation) Admin() *admin.Client {
	return admin.On(host.Real, c.keeper.Admin.Credentials.CA.Cluster, c.keeper.Pool, c.Keeper())
}

// UnrecordedAdmin is Admin for a series of changes that must not wait for the record. The caller records them afterwards.
func (c *Invocation) UnrecordedAdmin() *admin.Client {
	return admin.On(host.Real, c.keeper.Admin.Credentials.CA.Cluster, c.keeper.Pool, nil)
}

// recordGrace is how long a command spends on the record when its result does not depend on that.
const recordGrace = 5 * time.Second

// RecordAfter takes the result of a change of access, and returns it. A change that has failed or was interrupted may have been made
// all the same, so this tries to record it.
func (c *Invocation) RecordAfter(failure error) error {
	if failure != nil && !errors.Is(failure, admin.ErrNotRecorded) && !errors.Is(failure, ledgerlock.ErrDenied) {
		c.NoteAccess()
	}
	return failure
}

// NoteAccess brings the record up to date, for a command that succeeds even if that fails.
func (c *Invocation) NoteAccess() {
	if c.keeper.Admin.Credentials.Identity.Role != pki.Admin {
		return
	}
	if c.Timer.Stop() { // A record that is silent must not use up the command's time.
		defer c.Timer.Reset(c.Timeout)
	}
	ctx, cancel := context.WithTimeoutCause(context.WithoutCancel(c.Ctx), recordGrace, link.Timeoutf("timed out after %s", recordGrace))
	defer cancel()
	if err := c.keeper.Sync(ctx); err != nil {
		Note(c.Cmd, "the admins' record may lack the latest changes until you run ledgerlock record check: %v", err)
	}
}

// NoteMachines lets a later restore look for the machines where they are now, and imports this admin's old files.
// It uses the record only if either is needed.
func (c *Invocation) NoteMachines() {
	if c.keeper.Admin.Credentials.Identity.Role != pki.Admin {
		return
	}
	ctx, cancel := context.WithTimeout(c.Cmd.Context(), recordGrace)
	defer cancel()
	if m, err := manage.ChangeMap(ctx, c.keeper.Pool, nil); err == nil && c.keeper.Lags(m) {
		c.NoteAccess()
	}
}

// operatorCommands are all that an operator may run. The nodes refuse its other calls. This list also covers
// the commands that would otherwise show part of an answer, from the little that nodes tell an operator.
var operatorCommands = []string{"status", "page", "keys status", "shard list", "fleet status", "fleet metrics", "rollouts list", "rollouts show", "rollouts abort"}

func checkOperator(cmd *cobra.Command, p *ledgerlock.Profile) error {
	_, path, _ := strings.Cut(cmd.CommandPath(), " ")
	if who := p.Credentials.Identity; who.Role == pki.Operator && !slices.Contains(operatorCommands, path) {
		return fmt.Errorf("%w: %s may not do this, and can only run: %s", ledgerlock.ErrDenied, who, strings.Join(operatorCommands, ", "))
	}
	return nil
}
