package link

import "time"

// Clock is the authority's time, as a node has told it. Unlike Now it is not raised to a floor, so it dates events, and not IDs.
func (p *Pool) Clock() time.Time { return time.UnixMicro(p.clock.Load()).Add(p.rt.Elapsed()) }
