package identitycmd

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/keycommand"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func rootKeysCommand() *cobra.Command {
	cmd := cli.ParentCommand("root", "Change the root key, which wraps all other keys", rootNewCommand(), rootUseCommand(), rootStatusCommand(), rootEncryptCommand())
	cmd.Long = `Change the root key, while the cluster serves:

  1. ledgerlock keys root new > new.key
  2. Append new.key to the file root-keys in every node's folder.
  3. ledgerlock keys root use ID
  4. Remove the old key's line from every root-keys. Keep it with the backups that were made under it.`
	return cmd
}

func rootNewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "new", Short: "Print a new root key, as a line for the file root-keys", Args: cli.Arguments(),
	}
	output := cli.AddJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		// A shell has made that file, usually for all to read.
		if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
			if err := os.Stdout.Chmod(0o600); err != nil {
				cli.Note(cmd, "others may be able to read the key's file: %v", err)
			}
		}
		key := seal.NewRootKey()
		data, err := folder.MarshalRootKeys(seal.RootKeys{key})
		if err != nil {
			return err
		}
		line := strings.TrimSpace(string(data))
		cli.Note(cmd, "the new root key's ID is %s", key.ID())
		// The line end before it keeps it apart from a last line that has none.
		return output.Print(cmd, map[string]string{"id": key.ID(), "line": line}, "\n"+line)
	}
	return cmd
}

func rootEncryptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "encrypt FILE", Short: "Encrypt a file of root keys in place, with the command in $" + keycommand.EncryptVariable, Args: cli.Arguments("FILE"),
	}
	output := cli.AddJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := deploy.EncryptRootKeys(args[0]); err != nil {
			return err
		}
		return output.Print(cmd, map[string]string{"encrypted": args[0]}, describeEncrypted(args[0]))
	}
	return cmd
}

func describeEncrypted(path string) string {
	return fmt.Sprintf("%s is encrypted. Whatever reads it needs %s.", cli.Quote(path), keycommand.DecryptVariable)
}

func rootUseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "use ID",
		Short: "Wrap all keys under a root key that every node has, and wait until none needs another",
		Long: `Wrap all keys under a root key that every node has, and wait until none needs another.
It then replaces the keys that the old one could unwrap: it rotates twice, and replaces the issuer's key.
Last, it waits while the nodes remove every key that is under the old one from their disks, which rewrites the contents in their logs.`,
		Args: cli.Arguments("ID"),
	}
	f := cli.AddClientFlags(cmd)
	f.Timeout, cmd.Flag("timeout").DefValue = 2*time.Minute, "2m" // The command waits for every replica's next checkpoint.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id := strings.ToLower(args[0])
		if len(id) != len(seal.RootKey{}.ID()) { // The argument may be the key itself, so it is not shown.
			return cli.UsageErrorf("that is not a root key's ID: see ledgerlock keys root status")
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			status, err := c.Admin().RootKeys(c.Ctx)
			if err != nil {
				return err
			}
			profile, err := f.LoadProfile()
			if err != nil {
				return err
			}
			removed, err := deploy.NoteRemovedFolders(c.Ctx, profile, id)
			if err != nil {
				return err
			}
			for _, name := range removed {
				cli.Note(cmd, "the folder of %s has this key too, so the change does not finish its removal", name)
			}
			for _, n := range status.Nodes {
				if !slices.Contains(n.Keys, id) {
					cli.Note(cmd, "waiting for %s to have the root key %s", n.Name, id)
				}
				if n.Problem != "" {
					cli.Note(cmd, "%s: %s", n.Name, n.Problem)
				}
			}
			cli.Note(cmd, "once every node has the key, this takes a few seconds")
			if err := c.RecordAfter(c.Admin().UseRootKey(c.Ctx, id)); err != nil {
				return err
			}
			issuer, err := replaceWrappedKeys(c)
			if err != nil {
				return fmt.Errorf("the root key is in use, but keys that the old one has wrapped still are too, until you run this again: %w", err)
			}
			if status, err = awaitPurge(cmd, c); err != nil {
				return fmt.Errorf("the root key is in use, and `keys root status` says when the nodes have purged the keys under the old one: %w", err)
			}
			text := describeRoot(id, true) + "\n" + describePurge(status)
			if len(issuer.Earlier) > 0 {
				text += "\nThe issuer has a new key too. If the old root key has leaked, end the earlier certificates once their clients have renewed: " +
					cli.Suggest(cmd, "issuer", []string{"retire"})
			}
			return f.Print(cmd, map[string]any{"in_use": id, "settled": true, "purged": status.Purged}, text)
		})
	}
	return cmd
}

// replaceWrappedKeys ends the use of the keys that a thief of the old root key may have unwrapped: both key generations.
// The issuer's has been replaced already.
func replaceWrappedKeys(c *cli.Invocation) (admin.Issuer, error) {
	c.Timer.Reset(c.Timeout)
	if err := c.Admin().RetireWrappedKeys(c.Ctx); err != nil {
		return admin.Issuer{}, err
	}
	c.NoteAccess()
	return c.Admin().Issuer(c.Ctx)
}

// awaitPurge returns the status once no node is still removing old wraps, or none has got any further for the command's time-out.
func awaitPurge(cmd *cobra.Command, c *cli.Invocation) (*admin.RootKeyStatus, error) {
	var last []admin.NodeRootKeys
	advancedAt, notedAt := time.Now(), time.Now()
	for pause := 50 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		c.Timer.Reset(c.Timeout)
		status, err := c.Admin().RootKeys(c.Ctx)
		if err != nil {
			return nil, err
		}
		working := slices.DeleteFunc(slices.Clone(status.Nodes), func(n admin.NodeRootKeys) bool { return n.OldWraps == "" || n.OldWrapsStay })
		if !slices.EqualFunc(working, last, func(a, b admin.NodeRootKeys) bool { return a.OldWraps == b.OldWraps }) {
			last, advancedAt = working, time.Now()
		}
		if len(working) == 0 || time.Since(advancedAt) > c.Timeout {
			return status, nil
		}
		if time.Since(notedAt) > 10*time.Second {
			cli.Note(cmd, "waiting for %s: %s", working[0].Name, working[0].OldWraps)
			notedAt = time.Now()
		}
		host.Sleep(c.Ctx, host.Real, pause)
	}
}

func describePurge(s *admin.RootKeyStatus) string {
	if s.Purged {
		return "Every node has purged its files of keys under an older one. Blocks that their disks have freed may still hold some."
	}
	text := "Files may still hold keys under an older one."
	for _, n := range s.Nodes {
		if n.OldWraps != "" {
			text += fmt.Sprintf("\n  %s: %s", n.Name, n.OldWraps)
		}
	}
	return text
}

func rootStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show each node's root keys, and which are needed", Args: cli.Arguments()}
	f := cli.AddClientFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			status, err := c.Admin().RootKeys(c.Ctx)
			if err != nil {
				return err
			}
			return f.Print(cmd, status, describeRootKeys(status))
		})
	}
	return cmd
}

func describeRootKeys(s *admin.RootKeyStatus) string {
	var nodes cli.Table
	nodes.Row("NODE", "ROOT KEYS", "STATE")
	for _, n := range s.Nodes {
		nodes.Row(n.Name, cmp.Or(strings.Join(n.Keys, " "), "-"), cmp.Or(n.Problem, "ok"))
	}
	return fmt.Sprintf("%s\n%s\n%s", &nodes, describeRoot(s.InUse, s.Settled), describePurge(s))
}

func describeRoot(id string, settled bool) string {
	if settled {
		return fmt.Sprintf("Root key %s is in use, and no node needs any other.", id)
	}
	return fmt.Sprintf("Root key %s is in use. Keep the older ones for now.", id)
}
