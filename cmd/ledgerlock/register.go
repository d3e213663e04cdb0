package main

import (
	"cmp"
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
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func openRegistrar(cmd *cobra.Command, admin *ledgerlock.Profile) (*enrolment.Registrar, error) {
	return enrolment.OpenRegistrar(admin, func(format string, args ...any) { note(cmd, format, args...) })
}

// syncRegister brings the first admin's copy of the register and the cluster's up to date with each other.
// It fails only if that copy has a fault, such as a full disk. An admin who keeps it read-only, or whose cluster does not answer, gets a note.
func (c *invocation) syncRegister() error {
	admin, err := c.loadProfile()
	if err != nil || !admin.Credentials.Identity.FirstAdmin() {
		return nil
	}
	registrar, fault := openRegistrar(c.cmd, admin)
	if fault == nil {
		defer registrar.Close()
		err = registrar.Connect(c.ctx, c.timeout)
		fault = registrar.Unsaved()
	}
	if fault != nil && !errors.Is(fault, fs.ErrPermission) && !errors.Is(fault, syscall.EROFS) {
		return fmt.Errorf("cannot bring %s up to date, so a restore would lack the latest revocations and settings: %w. Mend that, and run ledgerlock clients",
			profile.RegisterDir, fault)
	}
	if err = cmp.Or(fault, err); err != nil && !errors.Is(c.ctx.Err(), context.Canceled) {
		note(c.cmd, "cannot bring %s up to date, so a restore may lack the latest revocations and settings: %v", profile.RegisterDir, err)
	}
	return nil
}

// syncRegisterAfterChange is syncRegister for a command whose change may have been recorded, even if its time is up or it was interrupted.
// A restore knows of a revocation or a setting that is newer than its backup only from the admin's copy. It returns the change's failure, with its own.
func (c *invocation) syncRegisterAfterChange(failure error) error {
	const grace = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), grace)
	defer cancel()
	after := *c
	after.ctx = ctx
	switch err := after.syncRegister(); {
	case err == nil:
	case failure == nil:
		return inForce(err)
	default:
		note(c.cmd, "%v", err)
	}
	return failure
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
