package cli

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

// PrintJSON writes a value on one line.
func PrintJSON(cmd *cobra.Command, value any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
}

// PrintLine writes a line of the command's result.
func PrintLine(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintln(cmd.OutOrStdout(), Harmless(fmt.Sprintf(format, args...)))
	return err
}

// Note writes a line on standard error.
func Note(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintln(cmd.ErrOrStderr(), "ledgerlock:", Harmless(fmt.Sprintf(format, args...)))
}

// Harmless replaces whatever a terminal would act on, apart from line ends.
func Harmless(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || unicode.IsPrint(r) {
			return r
		}
		return utf8.RuneError
	}, text)
}

var bareWord = regexp.MustCompile(`^[A-Za-z0-9_@%+:,./-]+$`)

// Quote writes text as one word that a shell reads back exactly, and that a terminal only displays.
func Quote(text string) string {
	if bareWord.MatchString(text) {
		return text
	}
	if text == Harmless(text) && !strings.Contains(text, "\n") {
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

// CommandLine writes a ledgerlock command that can be pasted into a shell.
func CommandLine(name string, args, flags []string) string {
	words := append(append([]string{"ledgerlock", name}, args...), flags...)
	for _, arg := range args {
		if len(arg) > 1 && arg[0] == '-' {
			words = append(append(append(words[:2], flags...), "--"), args...)
		}
	}
	for i, word := range words {
		words[i] = Quote(word)
	}
	return strings.Join(words, " ")
}

// Table is text in aligned columns.
type Table struct{ rows strings.Builder }

func (t *Table) Row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			t.rows.WriteByte('\t')
		}
		t.rows.WriteString(strings.ReplaceAll(Harmless(fmt.Sprint(cell)), "\n", "; "))
	}
	t.rows.WriteByte('\n')
}

func (t *Table) String() string {
	var aligned strings.Builder
	w := tabwriter.NewWriter(&aligned, 0, 0, 2, ' ', 0)
	fmt.Fprint(w, t.rows.String())
	_ = w.Flush() // A Builder takes every write.
	return aligned.String()
}

func Date(t time.Time) string {
	if t.IsZero() {
		return "none"
	}
	return t.UTC().Format(time.RFC3339)
}

func Plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
