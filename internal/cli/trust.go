package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/client/approval"
)

// TrustFlag names the roots by which a command checks approvals.
type TrustFlag struct{ path string }

// AddTrustFlag takes the start of the flag's help.
func AddTrustFlag(cmd *cobra.Command, use string) *TrustFlag {
	f := new(TrustFlag)
	cmd.Flags().StringVar(&f.path, "trust", "", use+" this `file` (default $LEDGERLOCK_TRUST)")
	return f
}

// Path names the trust file. It is empty if there is none.
func (f *TrustFlag) Path() string { return cmp.Or(f.path, os.Getenv("LEDGERLOCK_TRUST")) }

// Checker returns one with no roots if no file is named.
func (f *TrustFlag) Checker(cmd *cobra.Command) (*approval.Checker, error) {
	const statements = 1024
	if err := RefuseEmpty(cmd, "trust"); err != nil {
		return nil, err
	}
	roots, err := readRoots(cmd, f.Path())
	return &approval.Checker{Roots: roots, Remembers: statements}, err
}

// Require is Checker for a command that can't do without roots.
func (f *TrustFlag) Require(cmd *cobra.Command) (*approval.Checker, error) {
	checker, err := f.Checker(cmd)
	if err == nil && checker.Roots == nil {
		return nil, UsageErrorf("no roots: give --trust FILE, or set LEDGERLOCK_TRUST")
	}
	return checker, err
}

// readRoots reads a trust file. It returns nil for an empty path.
func readRoots(cmd *cobra.Command, path string) (*approval.Roots, error) {
	const limit = 1 << 20
	if path == "" {
		return nil, nil
	}
	file, err := ReadInput(cmd, path, limit)
	if err != nil {
		return nil, err
	}
	roots, err := approval.ParseRoots(file)
	if err != nil {
		return nil, CodeInvalid.Errorf("the trust file %s: %w", Quote(path), err)
	}
	return roots, nil
}
