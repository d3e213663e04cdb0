package identitycmd

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func RevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke {NAME | --list FILE | --certificate PATH}",
		Short: "Shut out a client, a named admin or an operator",
		Long: `Revoke every certificate that has been enrolled under a name. It returns once no shard takes
a new request from its holder, through any node. To let the name back in, enroll it with --readmit.
If the admins' record can't be written, the revocation is in force but the command exits 4: repeat it.
A name that the register lacks is revoked too, but the command then fails, since it may be misspelt.
--certificate takes the name from a profile or a certificate instead, or from each profile in a directory.

Revoking an admin ends its tokens, and names those who have joined by them, who stay.
A request that a client has made already may still commit: reconcile its objects to fence it.
The first admin holds the CA's key, and can't be revoked. To shut out a node, use node remove.`,
	}
	f, list := cli.AddClientFlags(cmd), cli.AddListFlags(cmd)
	namesake := cmd.Flags().Bool("namesake", false, "revoke a client that has the name of the first admin or of a machine, and only that client")
	certificates := cmd.Flags().StringArray("certificate", nil, "revoke the holder of the profile or certificate at this `path`; may be repeated")
	cli.RemovedFlag(cmd, "unregistered", errors.New("leave it out, since every name is revoked. For a name that the register lacks, --certificate avoids the error"))
	cmd.MarkFlagsMutuallyExclusive("list", "certificate")
	nameOrList := cmd.Args
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(*certificates) > 0 {
			return cli.Arguments()(cmd, args)
		}
		return nameOrList(cmd, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) (err error) {
			var names []string
			roles := map[string]string{}
			c.Timer.Stop()
			if len(*certificates) == 0 {
				names, err = list.Names(cmd, args)
			} else if roles, err = holdersOf(c, *certificates); err == nil {
				names = slices.Sorted(maps.Keys(roles))
			}
			if c.Timer.Reset(c.Timeout); err != nil {
				return err
			}
			if err := checkRevocable(c, names, *namesake); err != nil {
				return err
			}
			start := time.Now()
			unknown, err := revoke(c, names, roles, *namesake)
			took := time.Since(start).Round(time.Millisecond)
			c.Timer.Stop()
			if err = c.RecordAfter(err); len(unknown) > 0 {
				return errors.Join(cli.CodeNotFound.Errorf("the cluster has never heard of %s, so whoever you meant may still be served: check the spelling with ledgerlock clients. "+
					"Every name has been revoked as it was given. For one that has not connected since release 0.1 enrolled it, use --certificate", cli.SomeOf(unknown)), err)
			} else if err != nil {
				return err
			}
			text := fmt.Sprintf("Revoked the %s %s.", cmp.Or(roles[names[0]], "client"), cli.Quote(names[0]))
			if list.Path != "" || len(names) > 1 {
				text = fmt.Sprintf("Revoked %d clients in %s.", len(names), took)
			}
			admitted, err := admittedBy(c, names, roles)
			if err != nil {
				return cli.CodeUnknown.Errorf("the revocation is in force and recorded, but cannot tell who has joined by the admin's tokens: %w", err)
			}
			for _, token := range slices.Sorted(maps.Keys(admitted)) {
				text += fmt.Sprintf("\nThe admin's token %s is revoked too, but has admitted %s, which stay. Check them with: %s",
					token, cli.SomeOf(admitted[token]), cli.Suggest(cmd, "clients", nil, "--token", token))
			}
			return f.Print(cmd, map[string]any{"revoked": len(names), "seconds": took.Seconds(), "unknown": 0, "joined_by_tokens": admitted}, text)
		})
	}
	return cmd
}

// revoke revokes all the names, and returns those that may be misspelt. Roles has those of the names that need no check, and gets the others.
func revoke(c *cli.Invocation, names []string, roles map[string]string, namesake bool) (unknown []string, _ error) {
	const atOnce = 10_000
	done := 0
	for some := range slices.Chunk(names, atOnce) {
		c.Timer.Reset(c.Timeout)
		holders, err := c.Admin().LookUp(c.Ctx, some...)
		if err == nil { // The other names must not wait for the record.
			err = c.UnrecordedAdmin().RevokeNamesakes(c.Ctx, some...)
		}
		if err != nil && done > 0 {
			return nil, cli.CodeUnknown.Errorf("%w (%d of %d are known to be in force)", err, done, len(names))
		} else if err != nil {
			return nil, fmt.Errorf("%w (%d of %d are known to be in force)", err, done, len(names))
		}
		for _, h := range holders {
			if h.Role != "" {
				roles[h.Name] = h.Role
			}
			// A client with a reserved name is from before the register, and that name is not misspelt.
			if roles[h.Name] == "" && !h.Connected && (!namesake || !errors.Is(c.Admin().CheckRevocable(c.Ctx, h.Name), admin.ErrNotRevocable)) {
				unknown = append(unknown, h.Name)
			}
		}
		if done += len(some); done < len(names) {
			cli.Note(c.Cmd, "of %d: %d revoked", len(names), done)
		}
	}
	c.Timer.Reset(c.Timeout)
	if err := c.Admin().Record(c.Ctx); err != nil {
		return unknown, fmt.Errorf("%w: %w", admin.ErrNotRecorded, err)
	}
	return unknown, nil
}

// admittedBy returns, for each token of the admins among some names, the names that have joined with it and are not revoked.
func admittedBy(c *cli.Invocation, names []string, roles map[string]string) (map[string][]string, error) {
	admitted := map[string][]string{}
	admins := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return roles[name] != string(pki.Admin) })
	if len(admins) == 0 {
		return admitted, nil
	}
	c.Timer.Reset(c.Timeout)
	defer c.Timer.Stop()
	tokens, err := c.Admin().Tokens(c.Ctx)
	used := map[string]bool{}
	for _, token := range tokens {
		if token.Used > 0 && slices.Contains(admins, token.Admin) {
			used[token.ID] = true
		}
	}
	if err != nil || len(used) == 0 {
		return admitted, err
	}
	for h, err := range c.Admin().Holders(c.Ctx, "") {
		if err != nil {
			return nil, err
		}
		c.Timer.Reset(c.Timeout)
		if used[h.Token] && !h.Revoked {
			admitted[h.Token] = append(admitted[h.Token], h.Name)
		}
	}
	return admitted, nil
}

// holdersOf returns the roles of the holders of the certificates at some paths, by name.
func holdersOf(c *cli.Invocation, paths []string) (map[string]string, error) {
	p, err := c.LoadProfile()
	if err != nil {
		return nil, err
	}
	files, err := enrolment.Certificates(paths)
	if err != nil {
		return nil, err
	}
	roles, issuer := map[string]string{}, sync.OnceValues(func() (admin.Issuer, error) {
		c.Timer.Reset(c.Timeout)
		defer c.Timer.Stop()
		return c.Admin().Issuer(c.Ctx)
	})
	for _, file := range files {
		found, err := enrolment.CertificateIn(file, p.Credentials.CA)
		if err != nil {
			return nil, err
		}
		who := found.Identity
		if !who.Revocable() {
			return nil, fmt.Errorf("%s is the certificate of %s, who %w. Nothing has changed", file, who, admin.ErrNotRevocable)
		}
		if who.Online != nil {
			if known, err := issuer(); err != nil {
				return nil, err
			} else if id := pki.KeyID(who.Online.Issuer); id != known.Key && !slices.Contains(known.Earlier, id) {
				return nil, fmt.Errorf("%s is from an issuer that is retired or unknown, so anyone may have made it. Nothing has changed. If you mean %s, revoke it by name", file, who)
			}
		}
		roles[who.Name] = string(who.Role)
	}
	return roles, nil
}

// checkRevocable looks at all names before any is revoked.
func checkRevocable(c *cli.Invocation, names []string, namesake bool) error {
	p, err := c.LoadProfile()
	if err != nil {
		return err
	}
	if self := p.Credentials.Identity; self.Named && slices.Contains(names, self.Name) {
		return fmt.Errorf("another admin must revoke %s, who would be shut out before seeing it take effect", cli.Quote(self.Name))
	}
	if namesake {
		return nil
	}
	if err = c.Admin().CheckRevocable(c.Ctx, names...); errors.Is(err, admin.ErrNotRevocable) {
		return fmt.Errorf("%w. Nothing has changed. If a client has that name too, --namesake revokes it alone", err)
	}
	return err
}

func RevocationsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revocations", Short: "List the names that have been revoked, and when they last were", Args: cli.Arguments()}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			all, err := c.Admin().Revocations(c.Ctx)
			for _, name := range slices.Sorted(maps.Keys(all)) {
				if at := cli.Date(time.Unix(int64(all[name]), 0)); err == nil {
					err = f.Print(cmd, map[string]any{"name": name, "revoked_at": at}, at+"  "+cli.Quote(name))
				}
			}
			return err
		})
	}
	return cmd
}
