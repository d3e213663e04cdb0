package identitycmd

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
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// rotation is one command's part in replacing the CA.
type rotation struct {
	*deploy.CARotation
	*cli.ClientFlags
	cmd *cobra.Command
	ctx context.Context
	// timer ends ctx when it fires.
	timer *time.Timer
}

func rotationCommand(cmd *cobra.Command, run func(*rotation) error) *cobra.Command {
	f := cli.AddClientFlags(cmd)
	f.Timeout, cmd.Flag("timeout").DefValue = 2*time.Minute, "2m" // It waits for files to reach the machines.
	dir := cmd.Flags().String("dir", "", "the `directory` of the machines' folders (default: that of the profile)")
	cmd.Args = cli.Arguments()
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		admin, err := f.LoadProfile()
		if err != nil {
			return err
		}
		r, err := deploy.OpenCARotation(admin, *dir)
		if err != nil {
			return err
		}
		defer r.Close()
		ctx, cancel := context.WithCancelCause(cmd.Context())
		defer cancel(nil)
		timer := time.AfterFunc(f.Timeout, func() { cancel(link.Timeoutf("timed out after %s", f.Timeout)) })
		defer timer.Stop()
		r.Progress = func() { timer.Reset(f.Timeout) }
		return run(&rotation{r, f, cmd, ctx, timer})
	}
	return cmd
}

func caRotateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate",
		Short: "Replace the CA after a leak, while appliances are served",
		Long: `Make a new CA, and replace ca.key, ca.pem and admin.toml. The new CA lists the keys of the cluster's machines, so they
carry on, and the proofs that they have signed still verify. It takes those keys from your copies of the machines'
certificates, in --dir or named by --keep, and refuses if one is missing.

It also lists the clients' keys that enroll and renew have noted in ca.register, and those in --clients, and those
that have joined with a token which admin.toml has made, or --token names. It refuses if the register has any other client,
which would be shut out until it has a new profile. Every token ends.

  1. ledgerlock keys ca rotate
  2. Copy the new ca.pem into every machine's folder. The command does that for those in --dir, and waits for all.
     The old CA then counts only for those clients. Enroll named admins and operators again.
  3. Give each enrolled appliance a new profile, with renew or enroll. One that has joined gets its own.
  4. ledgerlock keys ca retire

Until the old CA has been retired, running this again only repeats step 2, and lists any more --clients.`,
	}
	var o deploy.RotateOptions
	cmd.Flags().StringArrayVar(&o.Clients, "clients", nil, "also list the clients whose profiles or certificates, of your own keeping, are at this `path`")
	cmd.Flags().StringArrayVar(&o.Tokens, "token", nil, "also list the clients that have joined with the token of this `ID`, which the thief has not had")
	cmd.Flags().BoolVar(&o.Force, "force", false, "go on though that shuts out clients of which you have no certificate")
	cmd.Flags().StringArrayVar(&o.Keep, "keep", nil, "also list the certificates at this `path`: of a machine whose folder is not in --dir, or the signer of one that was removed")
	cmd.Flags().StringArrayVar(&o.Drop, "drop", nil, "no longer list the signer with this `name`, which an earlier replacement has kept")
	return rotationCommand(cmd, func(r *rotation) error {
		made, err := r.Rotate(r.ctx, o)
		if errors.Is(err, deploy.ErrUnlisted) {
			return cli.CodeUnconfirmed.Errorf("%w. Give your copies of their profiles with --clients, or the tokens that are yours with --token. "+
				"If an appliance that has joined is meant to have more rights than its token gave, repeat enroll --joined. Revoke those that are gone. To shut them out, add --force", err)
		} else if err != nil {
			return err
		}
		if _, err := r.Install(); err != nil {
			return err
		}
		survey, err := r.await("copy "+cli.Quote(r.CAPath())+" into the folder of", deploy.ServesFormer, deploy.Settled)
		if err != nil {
			return err
		}
		if !made {
			if len(survey.In(deploy.ServesFormer)) == 0 && !r.Restored {
				return errors.New("no new CA was made, since some machine did not answer at first, and the last replacement seemed unfinished: run this again")
			}
			cli.Note(cmd, "the CA has been replaced already, and the former one has yet to be retired")
		}
		shutOut, err := r.ListMoreClients(r.ctx, o)
		if err != nil {
			return fmt.Errorf("to finish, run this again: %w", err)
		}
		if len(shutOut) > 0 {
			cli.Note(cmd, "the new CA does not list %s. To let them back in, run this again with --token or --clients", cli.SomeOf(shutOut))
		}
		if len(r.LeftBehind) > 0 {
			cli.Note(cmd, "an earlier replacement has shut out %s. Enroll or revoke them. If you have renewed one from another directory, run this again with --clients", cli.SomeOf(r.LeftBehind))
		}
		if err := r.record(); err != nil {
			return err
		}
		var signers []string
		for _, h := range r.Admin.Credentials.CA.Listed {
			if h.Role == pki.Signer {
				signers = append(signers, h.Name)
			}
		}
		return r.Print(cmd, map[string]any{"ca": r.CAPath(), "signers": signers, "machines": survey}, fmt.Sprintf(
			"%s\nEvery machine has the new CA, %s. Old proofs verify only if they are from: %s.\n"+
				"The old CA still lets the listed clients in. Give each appliance a new profile, and then run:\n  %s",
			describeSurvey(survey), cli.Quote(r.CAPath()), strings.Join(signers, ", "), cli.CommandLine("keys", []string{"ca", "retire"}, cli.GivenFlags(cmd, "profile", "dir"))))
	})
}

func caRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire",
		Short: "Shut out all who still have a certificate of the CA that was replaced",
		Long: `Write new certificates in each node's folder in --dir, and wait until every node has them. Copy them to the nodes
that run elsewhere. A node then closes the connections of the old CA's clients, and refuses new ones.

The command refuses while such a client is connected, or any other has not been seen with the new CA.
With --force it names those. One whose profile you have renewed fetches the new CA when it connects, and with --keep-joined,
so does one that has joined. Any other needs a new profile. Until then, the thief of the old CA can pose as a node to it.`,
	}
	force := cmd.Flags().Bool("force", false, "go on though that shuts out clients with old profiles, or a machine does not answer")
	keepJoined := cmd.Flags().Bool("keep-joined", false, "don't wait for the joined appliances: each, or a thief of its profile, gets the new CA whenever it connects")
	return rotationCommand(cmd, func(r *rotation) error {
		if r.Admin.Credentials.CA.Former == nil {
			return cli.CodeInvalid.Errorf("the CA has never been replaced: see ledgerlock keys ca rotate --help")
		}
		survey, err := deploy.SurveyCA(r.ctx, r.Admin)
		if err == nil {
			err = checkRetirable(survey, *force)
		}
		if err == nil && !*force && len(survey.In(deploy.ServesFormer)) > 0 { // The rotation may have been interrupted before it did this.
			_, err = r.ListMoreClients(r.ctx, deploy.RotateOptions{})
		}
		var left deploy.Stragglers
		if err == nil {
			left, err = findStragglers(r.ctx, r.cmd, survey, r.Admin, r.Progress)
		}
		if err == nil && !*force {
			err = checkStragglers(left, *keepJoined)
		}
		if err == nil && *keepJoined {
			err = r.KeepJoined(r.ctx)
		}
		if err == nil {
			_, err = r.Retire(r.ctx, survey)
		}
		if err == nil {
			survey, err = r.await("copy the three .pem files that were written under "+cli.Quote(r.Dir)+" into the folder of", deploy.Settled)
		}
		if err == nil {
			err = r.ForgetFormer()
		}
		if err == nil {
			err = r.ReportRetired(r.ctx)
		}
		if err == nil {
			err = r.record()
		}
		if err != nil {
			return err
		}
		text, names := "The old CA is retired on every machine.", slices.Sorted(slices.Values(slices.Concat(left.Joined, left.Enrolled)))
		if len(names) > 0 {
			text += "\nThese clients have not been seen with the new CA. One that you have renewed, or kept with --keep-joined, fetches it when it connects. " +
				"Any other is shut out until it has a new profile. Meanwhile the old CA's thief can pose as a node to it:"
		}
		lines := []string{text}
		for _, name := range names {
			lines = append(lines, "  "+cli.Quote(name))
		}
		return r.Print(cmd, map[string]any{"retired": true, "machines": survey, "not_seen_with_new_ca": append([]string{}, names...)}, strings.Join(lines, "\n"))
	})
}

// record ends both commands. A restore must have the new CA's list, and know that the former CA has been replaced or retired.
func (r *rotation) record() error {
	r.timer.Reset(r.Timeout)
	if err := r.Record(r.ctx); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrNotRecorded, err)
	}
	return nil
}

func checkRetirable(survey deploy.CASurvey, force bool) error {
	if names := survey.In(deploy.LacksCA); len(names) > 0 {
		return fmt.Errorf("nothing has changed, since the nodes could then no longer reach %s: give each the new ca.pem first", strings.Join(names, ", "))
	}
	if force || len(survey.In(deploy.ServesFormer)) == 0 && len(survey.In(deploy.Silent)) == 0 {
		return nil
	}
	if names := survey.In(deploy.Silent); len(names) > 0 {
		return cli.CodeUnconfirmed.Errorf("nothing has changed, since there is no answer from %s. To go on all the same, add --force", strings.Join(names, ", "))
	}
	if i := slices.IndexFunc(survey, func(m deploy.CAMachine) bool { return m.Uncounted && m.State == deploy.ServesFormer }); i >= 0 {
		return cli.CodeUnconfirmed.Errorf("nothing has changed, since the clients of %s can't be counted: see ledgerlock status. To go on all the same, add --force", survey[i].Name)
	}
	if i := slices.IndexFunc(survey, func(m deploy.CAMachine) bool { return len(m.Examples) > 0 }); i >= 0 {
		return cli.CodeUnconfirmed.Errorf("nothing has changed, since clients with old profiles are connected, such as %s. "+
			"keys ca status shows more. To shut them out, add --force", cli.Quote(survey[i].Examples[0]))
	}
	return nil
}

// findStragglers shows its progress, and calls answered at each step, since a large fleet's access log may take longer than a time-out.
func findStragglers(ctx context.Context, cmd *cobra.Command, survey deploy.CASurvey, admin *ledgerlock.Profile, answered func()) (deploy.Stragglers, error) {
	bar, read := cli.NewProgressBar(cmd), 0
	defer bar.Clear()
	found, err := survey.Stragglers(ctx, admin, func() {
		answered()
		if read++; read%256 == 0 {
			bar.Show("reading the access log", read, 0)
		}
	})
	if err != nil {
		return found, fmt.Errorf("cannot tell which appliances lack the new CA: %w", err)
	}
	return found, nil
}

// checkStragglers refuses to shut out the appliances that have been off since the rotation.
func checkStragglers(left deploy.Stragglers, keepJoined bool) error {
	const advice = "keys ca status --json lists them. Wait until each has connected%s, or revoke those that are gone. To shut them out, add --force"
	switch {
	case !left.Unretired:
	case len(left.Joined) > 0 && !keepJoined:
		return cli.CodeUnconfirmed.Errorf("nothing has changed, since the new CA has yet to reach %d of the joined appliances, such as %s. "+advice+
			". To let them return later, add --keep-joined", len(left.Joined), cli.Quote(left.Joined[0]), "")
	case len(left.Enrolled) > 0:
		return cli.CodeUnconfirmed.Errorf("nothing has changed, since the new CA has yet to reach %d of the enrolled clients, such as %s. "+advice, len(left.Enrolled), cli.Quote(left.Enrolled[0]), " with a new profile")
	}
	return nil
}

// await waits until every machine is in one of some states. After a while it says what is to be done for the others.
func (r *rotation) await(todo string, states ...deploy.CAState) (deploy.CASurvey, error) {
	const grace = 3 * time.Second // A machine rereads its folder every second.
	start, late, said := time.Now(), "every machine", ""
	survey, err := deploy.AwaitCA(r.ctx, r.Admin, func(names []string) {
		if len(names) > 0 {
			late = strings.Join(names, ", ")
		}
		if late != said && time.Since(start) > grace {
			cli.Note(r.cmd, "waiting for you to %s %s, which must be running", todo, late)
			said = late
		}
	}, states...)
	if err != nil {
		return nil, errors.Join(err, fmt.Errorf("to finish, %s %s, and run this again", todo, late))
	}
	return survey, nil
}

func caStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show which machines have this profile's CA, and who still uses the former one", Args: cli.Arguments()}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			admin, err := f.LoadProfile()
			if err != nil {
				return err
			}
			survey, err := deploy.SurveyCA(c.Ctx, admin)
			if err != nil {
				return err
			}
			text := strings.TrimSuffix(describeSurvey(survey), "\n")
			left, err := findStragglers(c.Ctx, cmd, survey, admin, func() { c.Timer.Reset(f.Timeout) })
			if err != nil { // The machines' states matter most when the cluster does not serve.
				return errors.Join(f.Print(cmd, map[string]any{"machines": survey}, text), err)
			}
			if !left.Unretired {
				left = deploy.Stragglers{}
			}
			if count := len(left.Joined); count > 0 {
				text += fmt.Sprintf("\nJoined appliances that have yet to fetch the new CA: %d, such as %s", count, strings.Join(left.Joined[:min(count, 5)], ", "))
			}
			if len(left.Enrolled) > 0 {
				text += "\nEnrolled clients that have yet to connect with a new profile: " + cli.SomeOf(left.Enrolled)
			}
			if left.Unretired {
				text += "\nThe old CA is not retired: a joined appliance's old profile still counts, until you run keys ca retire."
			}
			return f.Print(cmd, map[string]any{
				"machines": survey, "old_ca_counts": left.Unretired,
				"joined_with_old_ca": append([]string{}, left.Joined...), "enrolled_with_old_ca": append([]string{}, left.Enrolled...),
			}, text)
		})
	}
	return cmd
}

func describeSurvey(survey deploy.CASurvey) string {
	states := map[deploy.CAState]string{
		deploy.Silent: "does not answer", deploy.LacksCA: "lacks the new ca.pem",
		deploy.ServesFormer: "also serves the old CA's clients", deploy.Settled: "ok",
	}
	var t cli.Table
	t.Row("MACHINE", "STATE", "CONNECTED WITH OLD PROFILES")
	for _, m := range survey {
		clients := "-"
		if m.Uncounted {
			clients = "unknown"
		} else if m.FormerClients > 0 {
			clients = fmt.Sprintf("%d, such as %s", m.FormerClients, strings.Join(m.Examples, ", "))
		}
		t.Row(m.Name, states[m.State], clients)
	}
	return t.String()
}
