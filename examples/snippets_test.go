package examples

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/manual"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// surroundings declares what the manual's snippets take for granted.
const surroundings = `package snippets

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
)

var (
	ctx           context.Context
	client        *ledgerlock.Client
	object        string
	contents      []byte
	last, applied ledgerlock.Head
	apply         func(any)
)
`

func TestTheManualsSnippetsCompile(t *testing.T) {
	t.Parallel()
	var functions strings.Builder
	for path, page := range must.Get(manual.Pages("..")) {
		for _, block := range manual.Blocks(page) {
			if block.Info == "go" {
				before, _, _ := strings.Cut(page, block.Text)
				fmt.Fprintf(&functions, "func _() error {\n//line %s:%d\n%sreturn nil\n}\n", path, strings.Count(before, "\n")+1, block.Text)
			}
		}
	}
	file := filepath.Join(t.TempDir(), "snippets.go")
	must.Do(os.WriteFile(file, []byte(surroundings+functions.String()), 0o600))
	if out, err := exec.Command("go", "build", file).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}
