package objectcmd

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
)

// prefixWatch is watch --prefix.
type prefixWatch struct {
	query   ledgerlock.FollowQuery
	cursor  string // This is the path of its file, or empty.
	after   string // This is the path of a cursor's file that the reader of the output keeps, or empty.
	fromNow bool
}

func addPrefixWatchFlags(cmd *cobra.Command) *prefixWatch {
	w, flags := new(prefixWatch), cmd.Flags()
	flags.StringVar(&w.query.Prefix, "prefix", "", "print the versions of all objects under this `prefix`")
	flags.StringVar(&w.cursor, "cursor", "", "with --prefix: go on from the place in this `file`, and keep it up to date; not into a pipe")
	flags.StringVar(&w.after, "after", "", "with --prefix: go on from the place in this `file`, and print each new cursor for the reader to store there")
	flags.BoolVar(&w.fromNow, "from-now", false, "with --prefix: unless there is a cursor, leave out what has been committed so far")
	flags.BoolVar(&w.query.Once, "once", false, "with --prefix: stop after what has been committed so far")
	return w
}

func (w *prefixWatch) checkArguments(cmd *cobra.Command, args []string) error {
	switch given := cmd.Flags().Changed; {
	case !given("prefix") && (given("cursor") || given("after") || given("from-now") || given("once")):
		return errors.New("--cursor, --after, --from-now and --once go with --prefix. The empty prefix covers every object")
	case !given("prefix"):
		return cli.Arguments("OBJECT")(cmd, args)
	case len(args) > 0 || given("from") || given("heartbeat"):
		return errors.New("--prefix takes no object, --from or --heartbeat")
	case given("cursor") && given("after"):
		return errors.New("either this command keeps the cursor, with --cursor, or its reader does, with --after")
	case (given("cursor") || given("after")) && given("count"):
		return errors.New("a cursor can't stop after any version, so it does not go with --count: use --once")
	case (given("cursor") || given("after")) && w.cursor+w.after == "":
		return errors.New("the name of the cursor's file is empty")
	case strings.HasSuffix(w.query.Prefix, "*"):
		return errors.New("a prefix is plain text, and covers every name that starts with it: leave out the *")
	}
	return nil
}

// run stops after so many versions, unless that is 0. With --once it has the usual time-out, and a signal is a failure.
func (w *prefixWatch) run(cmd *cobra.Command, f *cli.FollowFlags, count uint) error {
	if w.cursor != "" && printsToAnotherProcess() {
		return cli.UsageErrorf("--cursor would pass lines that are still in the pipe, and a reader that crashes would never get them. " +
			"Append to a file with >>, or use --after FILE, which prints each cursor for the reader to store")
	}
	talk := func(c *cli.Invocation) error { return w.print(c, count) }
	if w.query.Once {
		w.query.GiveUpAfter = f.Timeout
		return f.WithClient(cmd, talk)
	}
	w.query.GiveUpAfter = f.Patience(cmd)
	return f.Follow(cmd, talk)
}

func (w *prefixWatch) print(c *cli.Invocation, count uint) (err error) {
	var file *cursorFile
	if w.cursor != "" {
		if file, w.query.After, err = openCursorFile(w.cursor); err != nil {
			return err
		}
		defer func() { err = cmp.Or(file.close(), err) }()
	} else if w.after != "" {
		if w.query.After, err = readCursor(w.after); err != nil {
			return fmt.Errorf("the cursor's file %s: %w", cli.Quote(w.after), err)
		}
	}
	isNew := w.query.After.IsZero()
	if isNew && w.fromNow {
		if w.query.After, err = c.CursorFromNow(c.Ctx, w.query.Prefix); err != nil {
			return err
		}
	}
	ctx, keep := c.Ctx, func(ledgerlock.Cursor, bool) {}
	if file != nil {
		if isNew { // Otherwise the run after a crash would start from a later now.
			file.keep(w.query.After, false)
		}
		if err := cmp.Or(file.save(), endCutLine()); err != nil {
			return err
		}
		ctx, keep = file.start(ctx), file.keep
	}
	if w.after != "" {
		printer := cursorPrinter{c: c}
		if isNew {
			printer.keep(w.query.After, true)
		}
		keep = printer.keep
		defer func() { err = cmp.Or(err, printer.flush()) }()
	}
	w.query.OnTrouble = c.Trouble
	var lines bytes.Buffer
	for batch, err := range c.Follow(ctx, w.query) {
		if c.Timer.Stop(); err != nil {
			return err
		}
		last := count > 0 && uint(len(batch.Changes)) >= count
		if last {
			batch.Changes = batch.Changes[:count]
		} else if count > 0 {
			count -= uint(len(batch.Changes))
		}
		describeBatch(c.ClientFlags, &lines, batch)
		printed, err := lines.WriteTo(c.Cmd.OutOrStdout())
		if err != nil || last {
			return err
		}
		keep(batch.Cursor, printed > 0)
	}
	return nil
}

// cursorPrinter prints a cursor after the lines that it has passed. One that has passed only other prefixes' versions may wait.
type cursorPrinter struct {
	c         *cli.Invocation
	unprinted ledgerlock.Cursor
	printedAt time.Time
	err       error
}

func (p *cursorPrinter) keep(cursor ledgerlock.Cursor, followsLines bool) {
	p.unprinted = cursor
	if followsLines || time.Since(p.printedAt) >= saveAfterNothing {
		_ = p.flush() // The last flush returns the error.
	}
}

func (p *cursorPrinter) flush() error {
	if p.unprinted.IsZero() || p.err != nil {
		return p.err
	}
	var text []byte
	if text, p.err = p.unprinted.MarshalText(); p.err == nil {
		p.err = p.c.Print(p.c.Cmd, map[string]string{"cursor": string(text)}, "cursor: "+string(text))
	}
	p.unprinted, p.printedAt = ledgerlock.Cursor{}, time.Now()
	return p.err
}

// describeBatch gives gaps their lines among the others, since the cursor passes them too.
func describeBatch(f *cli.ClientFlags, lines *bytes.Buffer, batch ledgerlock.Batch) {
	encoder := json.NewEncoder(lines)
	for _, gap := range batch.Gaps {
		if f.JSON {
			_ = encoder.Encode(gap) // A buffer takes every write.
		} else {
			fmt.Fprintf(lines, "gap: %s\n", cli.Harmless(gap.String()))
		}
	}
	for i := range batch.Changes {
		v := &batch.Changes[i]
		if f.JSON {
			_ = encoder.Encode(v)
			continue
		}
		fmt.Fprintf(lines, "version %d  %s  %s  hash %x  shard %d  entry %d", v.Version, cli.Quote(v.Object), cli.Date(v.Time), v.Hash[:6], v.Shard, v.Index)
		if v.ID != (ledgerlock.ID{}) {
			lines.WriteString("  ID " + v.ID.String())
		}
		if v.Author != "" {
			lines.WriteString("  author " + cli.Quote(v.Author))
		}
		if v.Deleted {
			lines.WriteString("  deleted")
		}
		lines.WriteByte('\n')
	}
}
