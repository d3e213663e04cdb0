package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
)

// readInput reads a file, or standard input for "-". It stops reading just past the limit.
func readInput(cmd *cobra.Command, path string, limit int64) ([]byte, error) {
	var data []byte
	err := withInput(cmd, path, func(name string, input io.Reader) (err error) {
		if data, err = io.ReadAll(io.LimitReader(input, limit+1)); int64(len(data)) > limit {
			return codeInvalid.errorf("%s is over the limit of %d bytes", name, limit)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// contentsFlags belong to a command that commits what it reads.
type contentsFlags struct{ allowEmpty bool }

func addContentsFlags(cmd *cobra.Command) *contentsFlags {
	f := new(contentsFlags)
	cmd.Flags().BoolVar(&f.allowEmpty, "allow-empty", false, "permit empty contents")
	return f
}

// read is readInput for contents. Empty ones are usually what a failed command has left in a pipe or a file.
func (f *contentsFlags) read(cmd *cobra.Command, path string) ([]byte, error) {
	contents, err := readInput(cmd, path, ledgerlock.MaxContents)
	if err == nil && len(contents) == 0 && !f.allowEmpty {
		return nil, codeInvalid.errorf("%s is empty, so nothing was sent. If that is meant, add --allow-empty", inputName(path))
	}
	return contents, err
}

func inputName(path string) string {
	if path == "-" {
		return "standard input"
	}
	return quote(path)
}

// withInput passes use a file, or standard input for "-". After a signal it returns an error, and leaves use running.
func withInput(cmd *cobra.Command, path string, use func(name string, input io.Reader) error) error {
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

// listFlags let a command take a list of clients in place of one NAME.
type listFlags struct{ path, column string }

func addListFlags(cmd *cobra.Command) *listFlags {
	f := new(listFlags)
	cmd.Flags().StringVar(&f.path, "list", "", "a `file` with one name a line, in place of NAME (- is standard input)")
	cmd.Flags().StringVar(&f.column, "column", "", "the list is a table (CSV or TSV), and the names have this `heading`")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		switch {
		case f.path != "":
			return arguments()(cmd, args)
		case f.column != "":
			return usageErrorf("--column goes with --list")
		}
		return arguments("NAME")(cmd, args)
	}
	return f
}

func (f *listFlags) names(cmd *cobra.Command, args []string) ([]string, error) {
	if f.path == "" {
		name, err := enrolment.ParseName(args[0])
		return []string{name}, err
	}
	data, err := readInput(cmd, f.path, enrolment.MaxList)
	if err != nil {
		return nil, err
	}
	names, repeated, err := enrolment.ParseNames(data, f.column)
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", quote(f.path), err)
	}
	if repeated > 0 {
		note(cmd, "%d lines repeat an earlier name", repeated)
	}
	return names, nil
}
