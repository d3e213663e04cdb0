package e2e

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// ownNetworkVariable is set in the environment of a test process that has a network namespace to itself.
const ownNetworkVariable = "LEDGERLOCK_TEST_OWN_NETWORK"

// inOwnNetwork runs the body of a test that needs the fixtures' ports. It starts the test again in a network namespace, so that
// such tests run side by side. On a system that allows no namespace, the body runs here, and waits its turn for the ports.
func inOwnNetwork(t *testing.T, body func()) {
	unshare := []string{"--net", "--map-root-user"}
	if os.Getenv(ownNetworkVariable) != "" || exec.Command("unshare", append(unshare, "true")...).Run() != nil {
		body()
		return
	}
	must(local.Binary()) // The build may need the network.
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	cmd := exec.CommandContext(t.Context(), "unshare", append(unshare, os.Args[0], "-test.run="+only, "-test.v", "-test.timeout=20m", "-fixture="+*newFixture)...)
	cmd.Env = append(os.Environ(), ownNetworkVariable+"=1")
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: "+t.Name()+" ") {
		t.Errorf("it did not pass in its own network: %v\n%s", err, out)
	}
}
