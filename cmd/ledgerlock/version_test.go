package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A test binary has neither the linker's flags nor a commit.
func TestAnyBuildPrintsTheChangelogsNewestNumber(t *testing.T) {
	newest := regexp.MustCompile(`(?m)^## (\S+)`).FindSubmatch(must.Get(os.ReadFile("../../CHANGELOG.md")))[1]
	var printed strings.Builder
	root := rootCommand()
	root.SetOut(&printed)
	root.SetArgs([]string{"version"})
	must.Do(root.Execute())
	must.Equal(t, regexp.MustCompile(`^ledgerlock [0-9.]*`).FindString(printed.String()), "ledgerlock "+string(newest))
}
