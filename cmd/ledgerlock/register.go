package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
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
// A failure does not stop the command, whose own work needs only the cluster.
func (c *invocation) syncRegister() {
	admin, err := c.loadProfile()
	if err != nil || !admin.Credentials.Identity.FirstAdmin() {
		return
	}
	registrar, err := openRegistrar(c.cmd, admin)
	if err == nil {
		defer registrar.Close()
		err = registrar.Connect(c.ctx, c.timeout)
	}
	if err != nil && c.ctx.Err() == nil {
		note(c.cmd, "cannot bring %s up to date: %v", profile.RegisterDir, err)
	}
}

// syncRegisterAfterChange is syncRegister for a command whose change may have been recorded, even if its time is up or it was interrupted.
// A restore knows of a revocation or a setting that is newer than its backup only from the admin's copy.
func (c *invocation) syncRegisterAfterChange() {
	const grace = 5 * time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(c.ctx), grace)
	defer cancel()
	after := *c
	after.ctx = ctx
	after.syncRegister()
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
