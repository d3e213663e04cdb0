package link

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Clock is the authority's time, as a node has told it. Unlike Now it is not raised to a floor, so it dates events, and not IDs.
func (p *Pool) Clock() time.Time { return time.UnixMicro(p.clock.Load()).Add(p.rt.Elapsed()) }

// Runtime returns the one that the pool was made with.
func (p *Pool) Runtime() host.Runtime { return p.rt }
