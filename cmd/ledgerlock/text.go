package main

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// printJSON writes a value on one line.
func printJSON(cmd *cobra.Command, value any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
}

// printLine writes a line of the command's result.
func printLine(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintln(cmd.OutOrStdout(), harmless(fmt.Sprintf(format, args...)))
	return err
}

// note writes a line on standard error.
func note(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintln(cmd.ErrOrStderr(), "ledgerlock:", harmless(fmt.Sprintf(format, args...)))
}

// harmless replaces whatever a terminal would act on, apart from line ends.
func harmless(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || unicode.IsPrint(r) {
			return r
		}
		return utf8.RuneError
	}, text)
}

var bareWord = regexp.MustCompile(`^[A-Za-z0-9_@%+:,./-]+$`)

// quote writes text as one word that a shell reads back exactly, and that a terminal only displays.
func quote(text string) string {
	if bareWord.MatchString(text) {
		return text
	}
	if text == harmless(text) && !strings.Contains(text, "\n") {
		return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
	}
	word := []byte("$'")
	for _, b := range []byte(text) {
		if b < ' ' || b > '~' || b == '\'' || b == '\\' {
			word = fmt.Appendf(word, `\%03o`, b)
		} else {
			word = append(word, b)
		}
	}
	return string(word) + "'"
}

// commandLine writes a ledgerlock command that can be pasted into a shell.
func commandLine(name string, args, flags []string) string {
	words := append(append([]string{"ledgerlock", name}, args...), flags...)
	for _, arg := range args {
		if len(arg) > 1 && arg[0] == '-' {
			words = append(append(append(words[:2], flags...), "--"), args...)
		}
	}
	for i, word := range words {
		words[i] = quote(word)
	}
	return strings.Join(words, " ")
}

// table is text in aligned columns.
type table struct{ rows strings.Builder }

func (t *table) row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			t.rows.WriteByte('\t')
		}
		t.rows.WriteString(strings.ReplaceAll(harmless(fmt.Sprint(cell)), "\n", "; "))
	}
	t.rows.WriteByte('\n')
}

func (t *table) String() string {
	var aligned strings.Builder
	w := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, t.rows.String())
	_ = w.Flush() // A Builder takes every write.
	return aligned.String()
}

func date(t time.Time) string {
	if t.IsZero() {
		return "none"
	}
	return t.UTC().Format(time.RFC3339)
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
