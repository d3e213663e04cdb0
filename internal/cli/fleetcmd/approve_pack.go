package fleetcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/proposal"
)

func approvePackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pack DIR --out PATH",
		Short: "Write a signed change as the contents that rollout takes",
		Long: `Check that the change in DIR has its signatures, and write its contents with their approval. It needs no cluster.
A change from FILE gives a file, for commit or rollout. One from --from gives a directory, for rollout --from, without --match.
The same change with the same signatures always gives the same bytes.`,
		Example: `  ledgerlock approve pack change --trust trust --out approved
  ledgerlock rollout --from approved --prefix fleet/ --id-file change.id --waves 1%,100%`,
		Args: cli.Arguments("DIR"),
	}
	f := addApproveFlags(cmd, cli.AddJSONFlag(cmd), "the new file's or directory's `path`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		p, err := f.open(cmd, args[0])
		if err != nil {
			return err
		} else if p.Statement == nil {
			return cli.UsageErrorf("%s has a policy, and no change: give it to approve new, as --policy", cli.Quote(p.Dir))
		}
		sealed, err := p.Seal()
		if err == nil && p.Statement.Objects == 0 {
			err = f.packFile(cmd, p, sealed)
		} else if err == nil {
			err = f.packTree(cmd, p, sealed)
		}
		if err != nil {
			return cmp.Or(context.Cause(cmd.Context()), invalid(p.Dir, err))
		}
		return f.Print(cmd, map[string]any{"path": f.out, "objects": p.Statement.Objects},
			fmt.Sprintf("%s has the contents for %s, with %s", cli.Quote(f.out), reachOf(p.Statement), progressOf(p)))
	}
	return cmd
}

func (f *approveFlags) packFile(cmd *cobra.Command, p *proposal.Proposal, sealed []byte) error {
	var contents []byte
	_, err := p.Items(func(item proposal.Item) error {
		contents = approval.Wrap(sealed, nil, item.Payload)
		return nil
	})
	if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(p.Quorums(), func(s approval.Section) bool { return s.Keys().Count(p.Signers()) >= s.Need })
	if len(lacking) == len(p.Quorums()) {
		return fmt.Errorf("it has only %s", progressOf(p))
	} else if _, err := envelope.Open(contents); err != nil {
		return err
	}
	for _, s := range lacking {
		cli.Note(cmd, "the agents of objects under %s will refuse it, since it lacks signatures from their approvers", cli.Quote(s.Prefix))
	}
	file, err := os.OpenFile(f.out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Close()); err != nil {
		_ = os.Remove(f.out) // The first error is the one that matters.
	}
	return err
}

// packTree checks each object's contents as its agent will.
func (f *approveFlags) packTree(cmd *cobra.Command, p *proposal.Proposal, sealed []byte) error {
	bar := cli.NewProgressBar(cmd)
	defer bar.Clear()
	tree, err := p.Items(func(proposal.Item) error { return cmd.Context().Err() })
	if err != nil {
		return err
	}
	return proposal.Create(f.out, func(dir string) error {
		done := 0
		b := batcher{take: func(items []proposal.Item) error {
			err := inParallel(len(items), runtime.GOMAXPROCS(0), func(i int) error {
				item := items[i]
				contents := approval.Wrap(sealed, new(tree.Place(int64(done+i), item.Salt)), item.Payload)
				e, err := envelope.Open(contents)
				if err != nil {
					return fmt.Errorf("%q: %w", item.Object, err)
				}
				found := f.approvals.Check(item.Object, e)
				if why := (approval.Memory{Rule: found.Rule}).Refusal(found.Grant); why != "" {
					return fmt.Errorf("%q is not approved: %s", item.Object, why)
				}
				return writeObject(dir, item.Object, contents)
			})
			done += len(items)
			bar.Show("packing", done, int(tree.Size))
			return cmp.Or(err, cmd.Context().Err())
		}}
		if _, err := p.Items(b.add); err != nil {
			return err
		}
		return b.flush()
	})
}

// writeObject fails if the file exists, as it does where two names differ only in a case that the file system ignores.
func writeObject(dir, object string, contents []byte) error {
	local, err := filepath.Localize(object)
	if err != nil {
		return fmt.Errorf("%q can't be the name of a file under --from", object)
	}
	path := filepath.Join(dir, local)
	create := func() (*os.File, error) { return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) }
	file, err := create()
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(filepath.Dir(path), 0o700); err == nil {
			file, err = create()
		}
	}
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	return errors.Join(err, file.Close())
}
