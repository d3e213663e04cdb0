package daemon

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// mappingOf returns the fields that Linux lists for the mapping around an address.
func mappingOf(address uintptr) map[string]string {
	fields, inside := map[string]string{}, false
	for line := range strings.Lines(string(must.Get(os.ReadFile("/proc/self/smaps")))) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= address && address < to
		} else if name, value, _ := strings.Cut(line, ":"); inside {
			fields[name] = value
		}
	}
	return fields
}

func TestTheHeapAsksForHugePagesWithoutTakingTheMemory(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil || raceDetector {
		t.Skip("this system or build has no huge pages")
	}
	// A node asks as it starts. Here, other tests have left free space at lower addresses, so it takes a new process.
	const child = "LEDGERLOCK_TEST_HUGE_PAGES"
	if os.Getenv(child) == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		cmd.Env = append(os.Environ(), child+"=1")
		if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "--- PASS") {
			t.Fatalf("%v\n%s", err, said)
		}
		return
	}
	useHugePages()
	later := untouchedPages(64 << 20)
	mapping := mappingOf(uintptr(unsafe.Pointer(&later[len(later)-1])))
	runtime.KeepAlive(later)
	var residentKB int
	must.Get(fmt.Sscan(mapping["Rss"], &residentKB))
	if !strings.Contains(mapping["VmFlags"], " hg") || residentKB > 32<<10 {
		t.Errorf("a later allocation's mapping has the flags%s and takes %d kB", mapping["VmFlags"], residentKB)
	}
}
