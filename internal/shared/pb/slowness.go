package pb

import (
	"fmt"
	"strings"
	"time"
)

// Name is the cause as metrics and JSON spell it.
func (c Slowness_Cause) Name() string { return strings.ToLower(c.String()) }

// Describe says what is slow about a machine, for an operator.
func (s *Slowness) Describe() string {
	what := "it is slow"
	switch s.GetCause() {
	case Slowness_DISK, Slowness_NETWORK:
		what = fmt.Sprintf("its %s is slow", s.Cause.Name())
	case Slowness_PROCESSOR:
		what = "it is short of processor time"
	case Slowness_ANCHORS:
		what = "its anchors are slow, or its network to them"
	case Slowness_UNKNOWN:
	}
	millis := func(us int64) time.Duration { return (time.Duration(us) * time.Microsecond).Round(time.Millisecond) }
	what = fmt.Sprintf("%s: it takes %v where its peers take %v", what, millis(s.GetDelayUs()), max(millis(s.GetPeerDelayUs()), time.Millisecond))
	if s.GetRecovering() {
		return "it is recovering, and leads again once it has stayed healthy. The last finding was that " + what
	}
	return what
}
