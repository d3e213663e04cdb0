package identitycmd

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func EnrollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enroll {NAME | --list FILE} {[--write PREFIX]... [--read PREFIX]... [--follow PREFIX]... | --role ROLE} --out PATH",
		Short: "Write the profile of a client, an admin, an operator or an archiver, or a whole fleet's",
		Long: `Write the profile of a new client. It needs admin.toml, ca.key, a running cluster, and its record.
With --list it writes PATH/NAME.toml for each name, and running it again finishes the job.

A prefix is plain text. One such as fleet/a1, which would cover fleet/a10 too, needs --open-prefix.
The empty prefix covers every object. In prefixes and paths, {name} stands for the client's name.

With --rollouts a writer may also plan and abort rollouts, and so take any ID that has no plan yet.
Give that to pipelines and people, and never to an appliance.

With --role admin the holder may do all but issue certificates. With --role operator it may see the cluster, the fleet
and its rollouts, and abort those, but read no contents. With --role archiver it may only keep an archive. Each can be revoked.

If it fails once the register may have the change, it exits 4: repeat it.
To narrow a name's rights, revoke it, and then enroll it with --readmit.

With --request the private key stays on the client's machine. See: ledgerlock request --help`,
		Example: `  ledgerlock enroll a17 --write fleet/a17/ --read shared/ --out a17.toml
  ledgerlock enroll ci --write fleet/ --rollouts --out ci.toml
  ledgerlock enroll alice --role admin --out alice.toml
  ledgerlock enroll --list fleet.txt --write 'fleet/{name}/' --out profiles
  ledgerlock enroll --list fleet.txt --write 'fleet/{name}/' --request 'requests/{name}.csr' --out profiles`,
	}
	f, list, lifetime := cli.AddClientFlags(cmd), cli.AddListFlags(cmd), cli.AddLifetimeFlag(cmd)
	var e enrolment.Enrolment
	cmd.Flags().StringArrayVar(&e.Write, "write", nil, "it may write and read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&e.Read, "read", nil, "it may read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&e.Follow, "follow", nil, "it may learn of each version under this `prefix`, but not of its contents")
	cmd.Flags().StringVar(&e.Request, "request", "", "certify the key in the certificate request in this `file`")
	cmd.Flags().StringVar(&e.KeyFile, "key-file", defaultKeyFile, "with --request: the key's `path` on the client's machine, from beside its profile")
	cmd.Flags().BoolVar(&e.Readmit, "readmit", false, "let a revoked name back in; its old certificates stay revoked, and a request must be for a new key")
	cmd.Flags().StringVar((*string)(&e.Role), "role", string(pki.Client), "the holder's `role`: client, admin, operator or archiver")
	cmd.Flags().BoolVar(&e.NoRenewal, "no-renewal", false, "the client can't renew by itself, so its access ends with --valid-for")
	cmd.Flags().BoolVar(&e.Rollouts, "rollouts", false, "the client may plan and abort rollouts")
	cmd.Flags().BoolVar(&e.Joined, "joined", false, "the name has joined by a token, and that appliance is to get these rights when it next renews")
	cli.AddOpenPrefixFlag(cmd, &e.OpenPrefix)
	cli.RemovedFlag(cmd, "offline", errors.New("a certificate is now written only once the running cluster has registered it. "+
		"Enroll while the cluster runs, or have the appliance join later with a token from ledgerlock token create"))
	out := cmd.Flags().String("out", "", "the profile's file, or with --list the profiles' directory: a `path`")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cmd.MarkFlagsOneRequired("write", "read", "follow", "role")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := checkEnrollFlags(cmd, &e, list.Path != "", *out); err != nil {
			return err
		}
		if e.Admin, err = f.LoadProfile(); err != nil {
			return err
		}
		names, err := list.Names(cmd, args)
		if err != nil {
			return err
		}
		if _, err := e.Admin.Issuer(); err != nil {
			return err
		}
		e.Registrar = f.NewRegistrar(cmd, e.Admin)
		defer e.Registrar.Close()
		e.Expires = lifetime.End()
		return saveProfiles(f, cmd, &e, names, list.Path != "", *out)
	}
	return cmd
}

func checkEnrollFlags(cmd *cobra.Command, e *enrolment.Enrolment, listed bool, out string) error {
	switch given := cmd.Flags().Changed; {
	case out == "" || e.KeyFile == "" || given("request") && e.Request == "":
		return cli.UsageErrorf("a path is empty")
	case !slices.Contains([]pki.Role{pki.Client, pki.Admin, pki.Operator, pki.Archiver}, e.Role):
		return cli.UsageErrorf("--role is client, admin, operator or archiver")
	case (e.Role == pki.Client) != (len(e.Prefixes()) > 0):
		return cli.UsageErrorf("a client needs --write, --read or --follow, and the other roles take none of those")
	case e.Rollouts && len(e.Write) == 0:
		return cli.UsageErrorf("--rollouts goes with --write")
	case given("key-file") && e.Request == "":
		return cli.UsageErrorf("--key-file goes with --request")
	case listed && e.Request != "" && !strings.Contains(e.Request, enrolment.NamePlace):
		return cli.UsageErrorf("with --list, --request is a pattern such as 'requests/%s.csr'", enrolment.NamePlace)
	}
	if err := checkPlainPrefixes(e.Prefixes()); err != nil {
		return cli.UsageErrorf("%w", err)
	}
	return nil
}

// saveProfiles writes one profile to a file, or those of a list to a directory, and says so.
func saveProfiles(f *cli.ClientFlags, cmd *cobra.Command, e *enrolment.Enrolment, names []string, listed bool, out string) error {
	secrecy := map[bool]string{true: "a private key", false: "no private key"}[e.Request == ""]
	if !listed {
		if err := e.Save(cmd.Context(), names[0], out); err != nil {
			return err
		}
		return f.Print(cmd, map[string]any{"name": names[0], "profile": out},
			fmt.Sprintf("Wrote the profile of %s to %s. It holds %s.", cli.Quote(names[0]), cli.Quote(out), secrecy))
	}
	written, took, err := cli.ShowProgress(cmd, func(p *enrolment.Progress) error { return e.SaveAll(cmd.Context(), names, out, p) })
	if err != nil {
		return err
	}
	kept := len(names) - written
	return f.Print(cmd, map[string]any{"directory": out, "written": written, "kept": kept, "seconds": took.Seconds()},
		fmt.Sprintf("Wrote %d profiles to %s in %s, and kept %d that were there. Each holds %s.", written, cli.Quote(out), took, kept, secrecy))
}

// anyNamePlace also matches the ways in which shells and templates write a variable.
var anyNamePlace = regexp.MustCompile(`(?i)\$?\{+ *name *\}+`)

// checkPlainPrefixes refuses the rights that look like patterns, but would be taken as plain text.
func checkPlainPrefixes(prefixes []string) error {
	for _, prefix := range prefixes {
		if strings.HasSuffix(prefix, "*") {
			return errors.New("a prefix is plain text, and covers every name that starts with it: leave out the *")
		}
		for _, place := range anyNamePlace.FindAllString(prefix, -1) {
			if place != enrolment.NamePlace {
				return fmt.Errorf("%s does not stand for the client's name: write exactly %s", place, enrolment.NamePlace)
			}
		}
	}
	return nil
}
