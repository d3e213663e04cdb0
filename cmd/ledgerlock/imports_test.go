package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheProgramImportsNoTestingPackage(t *testing.T) {
	t.Parallel()
	imported := strings.Fields(string(must.Get(exec.Command("go", "list", "-buildvcs=false", "-deps", ".").Output())))
	must.Equal(t, slices.Contains(imported, "github.com/ledgerlock/ledgerlock"), true)
	for _, path := range imported {
		if slices.Contains(strings.Split(path, "/"), "testing") {
			t.Errorf("the program imports %s", path)
		}
	}
}
