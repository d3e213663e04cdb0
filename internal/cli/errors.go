package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/errcode"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
)

// errorCode is what scripts match on. docs/commands.md lists them, and none may change its meaning.
type errorCode string

const (
	codeUsage       errorCode = "usage"
	CodeNotFound    errorCode = "not_found"
	codeDenied      errorCode = "denied"
	CodeInvalid     errorCode = "invalid"
	CodeBadProof    errorCode = "bad_proof"
	CodeUnavailable errorCode = "unavailable"
	CodeUnhealthy   errorCode = "unhealthy"
	CodeUnknown     errorCode = "unknown" // The command exits with ExitUnknown.
	CodeUnconfirmed errorCode = "unconfirmed"
	CodeRefused     errorCode = "refused"
	CodeInterrupted errorCode = "interrupted"
	CodeFile        errorCode = "file"
	codeFailed      errorCode = "failed"
)

// codedError is an error of the command's own that has a code.
type codedError struct {
	error
	code errorCode
}

func (e codedError) Unwrap() error { return e.error }

func (c errorCode) Errorf(format string, args ...any) error {
	return codedError{fmt.Errorf(format, args...), c}
}

// CodeOf classifies the error with which a command has ended. Signal is what has interrupted it, or nil.
func CodeOf(err, signal error) errorCode {
	if errors.Is(err, admin.ErrNotRecorded) || errors.Is(err, admin.ErrNotEverywhere) || errors.Is(err, admin.ErrMayBeRevoked) ||
		errors.Is(err, admin.ErrMayBeChanged) {
		return CodeUnknown
	}
	if coded, ok := errors.AsType[codedError](err); ok {
		return coded.code
	}
	if code := errcode.Of(err); code != "" {
		return errorCode(code)
	}
	switch {
	case signal != nil && errors.Is(err, signal):
		return CodeInterrupted
	case errors.As(err, new(link.Timeout)), errors.Is(err, context.DeadlineExceeded):
		return CodeUnavailable
	case errors.As(err, new(*fs.PathError)):
		return CodeFile
	}
	return codeFailed
}

// resultWriter notes whether a command has printed anything.
type resultWriter struct {
	io.Writer
	used bool
}

func (w *resultWriter) Write(p []byte) (int, error) {
	w.used = w.used || len(p) > 0
	return w.Writer.Write(p)
}

// printError writes an error as one JSON object, in place of the command's result. If a result has been printed,
// such as the status of an unhealthy cluster, the object goes to standard error, so that scripts can still parse that result.
func printError(cmd *cobra.Command, results *resultWriter, code errorCode, err error) {
	out := cmd.OutOrStdout()
	if results.used {
		out = cmd.ErrOrStderr()
	}
	_ = json.NewEncoder(out).Encode(struct { // The exit code still tells of the failure.
		Code  errorCode `json:"code"`
		Error string    `json:"error"`
	}{code, err.Error()})
	if buffered, ok := out.(*bufio.Writer); ok {
		_ = buffered.Flush()
	}
}

// asksForJSON reports whether a command line has --json. One that could not be parsed is searched for it.
func asksForJSON(cmd *cobra.Command, args []string, parsed bool) (asks bool) {
	if parsed {
		asks, _ = cmd.Flags().GetBool("json") // A command without the flag has been refused it.
		return asks
	}
	for _, arg := range args {
		if arg == "--" {
			break
		} else if value, ok := strings.CutPrefix(arg, "--json="); ok {
			asks, _ = strconv.ParseBool(value)
		} else if arg == "--json" {
			asks = true
		}
	}
	return asks
}

// AddJSONFlag is for a command that has a result, but uses no profile.
func AddJSONFlag(cmd *cobra.Command) *ClientFlags {
	f := new(ClientFlags)
	cmd.Flags().BoolVar(&f.JSON, "json", false, "print JSON")
	return f
}

func Unconfirmed(given, command string) error {
	if given != "" {
		return CodeUnconfirmed.Errorf("%s does not confirm what is shown, so nothing has been changed. To accept that:\n  %s", Quote(given), command)
	}
	return CodeUnconfirmed.Errorf("nothing has been changed. To accept this:\n  %s", command)
}
