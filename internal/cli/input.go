package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

// ReadInput reads a file, or standard input for "-". It stops reading just past the limit.
func ReadInput(cmd *cobra.Command, path string, limit int64) ([]byte, error) {
	var data []byte
	err := WithInput(cmd, path, func(name string, input io.Reader) (err error) {
		if data, err = io.ReadAll(io.LimitReader(input, limit+1)); int64(len(data)) > limit {
			return CodeInvalid.Errorf("%s is over the limit of %d bytes", name, limit)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// ContentsFlags belong to a command that commits what it reads.
type ContentsFlags struct{ AllowEmpty bool }

func AddContentsFlags(cmd *cobra.Command) *ContentsFlags {
	f := new(ContentsFlags)
	cmd.Flags().BoolVar(&f.AllowEmpty, "allow-empty", false, "permit empty contents")
	return f
}

// Read is ReadInput for contents, and packs a directory as a bundle. Empty ones are usually what a failed command has left in a pipe or a file.
func (f *ContentsFlags) Read(cmd *cobra.Command, path string) ([]byte, error) {
	if info, err := os.Stat(path); path != "-" && err == nil && info.IsDir() {
		return Pack(path)
	}
	contents, err := ReadInput(cmd, path, ledgerlock.MaxContents)
	if err == nil && len(contents) == 0 && !f.AllowEmpty {
		return nil, CodeInvalid.Errorf("%s is empty, so nothing was sent. If that is meant, add --allow-empty", inputName(path))
	}
	return contents, err
}

// Pack returns the bundle of a directory.
func Pack(dir string) ([]byte, error) {
	bundle, err := envelope.Pack(dir)
	if _, isFiles := errors.AsType[*fs.PathError](err); err != nil && !isFiles {
		err = CodeInvalid.Errorf("%w", err)
	}
	return bundle, err
}

func inputName(path string) string {
	if path == "-" {
		return "standard input"
	}
	return Quote(path)
}

// WithInput passes use a file, or standard input for "-". After a signal it returns an error, and leaves use running.
func WithInput(cmd *cobra.Command, path string, use func(name string, input io.Reader) error) error {
	read := func() error {
		if path == "-" {
			return use(inputName(path), os.Stdin)
		}
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		defer input.Close()
		return use(inputName(path), input)
	}
	done := make(chan error, 1)
	go func() { done <- read() }() // A signal doesn't end a read.
	select {
	case err := <-done:
		return err
	case <-cmd.Context().Done():
		return context.Cause(cmd.Context())
	}
}

// ListFlags let a command take a list of clients in place of one NAME.
type ListFlags struct{ Path, Column string }

func AddListFlags(cmd *cobra.Command) *ListFlags {
	f := new(ListFlags)
	cmd.Flags().StringVar(&f.Path, "list", "", "a `file` with one name a line, in place of NAME (- is standard input)")
	cmd.Flags().StringVar(&f.Column, "column", "", "the list is a table (CSV or TSV), and the names have this `heading`")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch {
		case f.Path != "":
			return Arguments()(cmd, args)
		case f.Column != "":
			return UsageErrorf("--column goes with --list")
		}
		return Arguments("NAME")(cmd, args)
	}
	return f
}

func (f *ListFlags) Names(cmd *cobra.Command, args []string) ([]string, error) {
	if f.Path == "" {
		name, err := enrolment.ParseName(args[0])
		return []string{name}, err
	}
	data, err := ReadInput(cmd, f.Path, enrolment.MaxList)
	if err != nil {
		return nil, err
	}
	names, repeated, err := enrolment.ParseNames(data, f.Column)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", Quote(f.Path), err)
	}
	if repeated > 0 {
		Note(cmd, "skipping %s", Plural(repeated, "repeated name"))
	}
	return names, nil
}

// RefuseEmpty refuses a flag that was given with no value, as an unset shell variable leaves it.
func RefuseEmpty(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return UsageErrorf("--%s is empty", name)
		}
	}
	return nil
}
