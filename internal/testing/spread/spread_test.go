package spread

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestGoTestReportsWhatEachProcessDid(t *testing.T) {
	for flags, want := range map[string]string{
		"-run Meets -parallel 2 -meeting " + t.TempDir(): "pass, pass TestMeetsLeft, pass TestMeetsRight",
		"-run Passes|Skips|Fails -skip Fails":            "pass, pass TestPasses, pass TestPasses/inner, skip TestSkips",
		"-run Passes/inner":                              "pass, pass TestPasses, pass TestPasses/inner",
		"-run Skips|Fails":                               "fail, fail TestFails, skip TestSkips",
		"-run Skips|Fails -short":                        "pass, skip TestFails, skip TestSkips",
		"-run Skips|Dies":                                "fail, fail TestDies, skip TestSkips",
		"-run Parts":                                     "fail, fail TestParts, fail TestParts/dies, fail TestParts/fails, pass TestParts/passes_(once), skip TestParts/skips",
		"-run Skips|Dies -short -failfast -parallel 1":   "fail, fail TestDies",
		"-run Hangs|Fails -timeout 5s -parallel 2":       "fail, fail TestFails, fail TestHangs",
		"-run Hangs|Fails -failfast -parallel 1":         "fail, fail TestFails",
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			out, err := exec.Command("go", append([]string{"test", "-json", "./testdata/sample"}, strings.Fields(flags)...)...).Output()
			var results []string
			for line := range bytes.Lines(out) {
				var event struct{ Action, Test string }
				must.Do(json.Unmarshal(line, &event))
				if slices.Contains([]string{"pass", "fail", "skip"}, event.Action) {
					results = append(results, strings.TrimSpace(event.Action+" "+event.Test))
				}
			}
			slices.Sort(results)
			must.Equal(t, strings.Join(results, ", "), want)
			must.Equal(t, err == nil, strings.HasPrefix(want, "pass"))
		})
	}
}
