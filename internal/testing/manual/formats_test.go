package manual

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheArchitectureHasTheNumberOfEveryFormat(t *testing.T) {
	t.Parallel()
	files := token.NewFileSet()
	table := must.Get(parser.ParseFile(files, filepath.Join(root, "internal/shared/pb/formats.go"), nil, 0))
	constants := must.Get(new(types.Config).Check("pb", files, []*ast.File{table}, nil)).Scope()
	want, got := map[string]string{}, map[string]string{}
	for _, name := range constants.Names() {
		if strings.HasSuffix(name, "Format") || strings.HasSuffix(name, "Level") {
			want[name] = constants.Lookup(name).(*types.Const).Val().String()
		}
	}
	page := string(must.Get(os.ReadFile(filepath.Join(root, "docs/internals/architecture.md"))))
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)` \\| (\\d+) \\|").FindAllStringSubmatch(page, -1) {
		got[row[1]] = row[2]
	}
	if len(want) == 0 || !maps.Equal(got, want) {
		t.Errorf("architecture.md lists %v, and formats.go has %v", got, want)
	}
}
