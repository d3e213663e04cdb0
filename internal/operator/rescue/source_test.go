package rescue

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheFirstBytesGiveNoTimeLeft(t *testing.T) {
	var shown string
	report := Pass{Runtime: host.Real, Progress: func(step string) { shown = step }}.meter("reading")
	report(1000, 64<<20)
	must.Equal(t, shown, "reading: 0 of 64 MiB")
	report(8<<20, 64<<20)
	must.Equal(t, strings.HasSuffix(shown, " left"), true)
}
