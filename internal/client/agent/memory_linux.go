package agent

import (
	"fmt"
	"os"
	"strings"
	"syscall"
)

// releaseProgram unmaps the pages of the program that starting it has touched: the binary is also the server,
// and initializes all of that. Those that the agent needs come back from the page cache.
// Only mappings that are read-only and have never been written are dropped, so nothing can be lost.
func releaseProgram() {
	smaps, _ := os.ReadFile("/proc/self/smaps") // Without this file, the pages stay until the kernel wants them.
	var start, end uintptr
	for line := range strings.Lines(string(smaps)) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0:
		case !strings.HasSuffix(fields[0], ":"): // This is a mapping's first line.
			if start, end = 0, 0; len(fields) > 5 && fields[5][0] == '/' && (fields[1] == "r-xp" || fields[1] == "r--p") {
				_, _ = fmt.Sscanf(fields[0], "%x-%x", &start, &end)
			}
		case fields[0] == "Swap:" && fields[1] != "0", fields[0] == "Anonymous:" && fields[1] != "0":
			start, end = 0, 0
		case fields[0] == "VmFlags:" && start < end: // This is a mapping's last line.
			_, _, _ = syscall.Syscall(syscall.SYS_MADVISE, start, end-start, syscall.MADV_DONTNEED)
		}
	}
}
