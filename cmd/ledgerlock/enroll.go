package main

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/deploy"
)

func enrollCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enroll {NAME | --list FILE} [--write PREFIX]... [--read PREFIX]... --out PATH",
		Short: "Write a client's profile, or a whole fleet's",
		Long: `Write the profile of a new client. It needs the admin's profile.
It needs a running cluster only for a name that has been revoked.
With --list it writes PATH/NAME.toml for each name, and running it again finishes the job.

A prefix is plain text: fleet/a1 also covers fleet/a10, so end it with a separator.
The empty prefix covers every object. In prefixes and paths, {name} stands for the client's name.

With --request the private key stays on the client's machine. See: ledgerlock request --help`,
		Example: `  ledgerlock enroll a17 --write fleet/a17/ --read shared/ --out a17.toml
  ledgerlock enroll --list fleet.txt --write 'fleet/{name}/' --out profiles
  ledgerlock enroll --list fleet.txt --write 'fleet/{name}/' --request 'requests/{name}.csr' --out profiles`,
	}
	f, list, lifetime := addClientFlags(cmd), addListFlags(cmd), addLifetimeFlag(cmd)
	var e deploy.Enrolment
	cmd.Flags().StringArrayVar(&e.Write, "write", nil, "it may write and read the objects under this `prefix`")
	cmd.Flags().StringArrayVar(&e.Read, "read", nil, "it may read the objects under this `prefix`")
	cmd.Flags().StringVar(&e.Request, "request", "", "certify the key in the certificate request in this `file`")
	cmd.Flags().StringVar(&e.KeyFile, "key-file", defaultKeyFile, "with --request: the key's `path` on the client's machine, from beside its profile")
	cmd.Flags().BoolVar(&e.Readmit, "readmit", false, "with --request: a revoked client's request is for a new key")
	offline := cmd.Flags().Bool("offline", false, "don't ask the cluster which names have been revoked; those stay shut out")
	out := cmd.Flags().String("out", "", "the profile's file, or with --list the profiles' directory: a `path`")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	cmd.MarkFlagsOneRequired("write", "read")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		switch given := cmd.Flags().Changed; {
		case *out == "" || e.KeyFile == "" || given("request") && e.Request == "":
			return usageErrorf("a path is empty")
		case slices.ContainsFunc(slices.Concat(e.Write, e.Read), func(prefix string) bool { return strings.HasSuffix(prefix, "*") }):
			return usageErrorf("a prefix is plain text, and covers every name that starts with it: leave out the *")
		case given("key-file") && e.Request == "":
			return usageErrorf("--key-file goes with --request")
		case list.path != "" && e.Request != "" && !strings.Contains(e.Request, deploy.NamePlace):
			return usageErrorf("with --list, --request is a pattern such as 'requests/%s.csr'", deploy.NamePlace)
		}
		if e.Admin, err = f.loadProfile(); err != nil {
			return err
		}
		names, err := list.names(cmd, args)
		if err != nil {
			return err
		}
		if _, err := e.Admin.Issuer(); err != nil {
			return err
		}
		if !*offline {
			if e.Revocations, err = f.revocations(cmd, e.Admin.Addresses); err != nil {
				return fmt.Errorf("cannot learn which names have been revoked (--offline does without): %w", err)
			}
		}
		e.Expires = lifetime.end()
		secrecy := map[bool]string{true: "a private key", false: "no private key"}[e.Request == ""]
		if list.path == "" {
			if err := e.Save(names[0], *out); err != nil {
				return err
			}
			return f.print(cmd, map[string]any{"name": names[0], "profile": *out},
				fmt.Sprintf("Wrote the profile of %s to %s. It holds %s.", quote(names[0]), quote(*out), secrecy))
		}
		written, took, err := showProgress(cmd, func(p *deploy.Progress) error { return e.SaveAll(cmd.Context(), names, *out, p) })
		if err != nil {
			return err
		}
		kept := len(names) - written
		return f.print(cmd, map[string]any{"directory": *out, "written": written, "kept": kept, "seconds": took.Seconds()},
			fmt.Sprintf("Wrote %d profiles to %s in %s, and kept %d that were there. Each holds %s.", written, quote(*out), took, kept, secrecy))
	}
	return cmd
}

// revocations returns none if no node is running, as before a cluster's first start.
func (f *clientFlags) revocations(cmd *cobra.Command, addresses []string) (all admin.Revocations, err error) {
	if !anyListens(cmd.Context(), addresses) {
		note(cmd, "no node answers, so a name that has ever been revoked stays shut out")
		return nil, nil
	}
	err = f.converse(cmd, func(c *conversation) error {
		all, err = c.Admin().Revocations(c.ctx)
		return err
	})
	return all, err
}

func anyListens(ctx context.Context, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	answers := make(chan bool, len(addresses))
	for _, address := range addresses {
		go func() {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			answers <- err == nil && conn.Close() == nil
		}()
	}
	return slices.ContainsFunc(addresses, func(string) bool { return <-answers })
}
