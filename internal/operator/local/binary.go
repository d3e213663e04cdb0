package local

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const module = "github.com/ledgerlock/ledgerlock"

// Binary builds the ledgerlock command from the source that this program's module uses, with the race detector
// if this program has it, and returns its path. Test packages that run at once share one build.
func Binary() (string, error) {
	if path := os.Getenv(BinaryVariable); path != "" {
		return path, nil
	}
	return built()
}

// BinaryVariable names a build that Binary returns as it is. It spares each of many short runs of tests a second's check of the build.
const BinaryVariable = "LEDGERLOCK_TEST_BINARY"

var built = sync.OnceValues(func() (string, error) {
	source, err := goCommand("list", "-m", "-f", "{{.Dir}}", module)
	if err != nil {
		return "", err
	}
	// "go test" caches a result until something that the test has read changes. Tests import all of the
	// binary but its main package.
	if _, err := os.ReadDir(filepath.Join(source, "cmd", "ledgerlock")); err != nil {
		return "", err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	variant := sha256.Sum256(fmt.Append(nil, source, Race, os.Getenv("GOFLAGS")))
	dir, err := host.OpenDir(filepath.Join(cache, "ledgerlock", fmt.Sprintf("build-%x", variant[:8])))
	if err != nil {
		return "", err
	}
	lock, err := dir.Lock()
	for errors.Is(err, host.ErrLocked) {
		time.Sleep(50 * time.Millisecond)
		lock, err = dir.Lock()
	}
	if err != nil {
		return "", err
	}
	defer lock.Close()
	// The go command leaves a binary alone if it is up to date.
	path := filepath.Join(dir.String(), "ledgerlock")
	_, err = goCommand("build", "-C", source, "-buildvcs=false", "-race="+strconv.FormatBool(Race), "-o", path, "./cmd/ledgerlock")
	return path, err
})

func goCommand(args ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.Command("go", args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
