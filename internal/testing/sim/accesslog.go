package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// revokeList has the officer revoke names that nobody holds, which may take several changes of the access log.
func (s *sim) revokeList(ctx context.Context, c *caller) {
	names := make([]string, pick(s, 1, 5, 400))
	for i := range names {
		names[i] = fmt.Sprintf("listed-%d-%0190d", s.Now(), i)
	}
	if c.library.Admin().Revoke(ctx, names...) == nil {
		s.revokedNames = append(s.revokedNames, names[0], names[len(names)-1])
	}
}

// spoilAccessLogs restarts one node, or all, with its copy of the access log lost or damaged. Nothing limits that, since the control group has the rows.
func (s *sim) spoilAccessLogs() {
	if s.calm {
		return
	}
	nodes := s.programs(pki.Node)
	if s.Chance(0.7) {
		nodes = []*program{pick(s, nodes...)}
	}
	for _, p := range nodes {
		shared := slices.ContainsFunc(p.programs, func(other *program) bool { return other != p && other.data == p.data })
		if !p.alive() || shared || !slices.Contains(p.data.disk.Names(), accesslog.FileName) {
			continue
		}
		if s.kill(p); s.Chance(0.5) {
			p.data.disk.Delete(accesslog.FileName)
		} else {
			p.data.disk.Damage(accesslog.FileName, s.spoil)
		}
		s.note("fault: a node's access log is spoilt")
		s.startAfter(p, s.elections(0.01, 1))
	}
	s.After(s.elections(4, 30), s.spoilAccessLogs)
}

// checkAccessLog requires, once the faults have stopped, that every node gets the whole log, and that this has each revocation that was confirmed.
func (s *sim) checkAccessLog(c *caller) (ok bool) {
	if s.officer == nil {
		return true
	}
	c.within(2*progressBound, func(ctx context.Context) {
		names := slices.Clone(s.revokedNames)
		if err := c.library.Admin().Revoke(ctx, "last"); err != nil { // It waits for every node.
			s.failf("a revocation after the faults: %w", err)
			return
		}
		holders, err := c.library.Admin().LookUp(ctx, names...)
		for _, h := range holders {
			if !h.Revoked {
				err = fmt.Errorf("%.30s is not revoked", h.Name)
			}
		}
		if err == nil {
			err = checkAdminLog(ctx, c, names)
		}
		if ok = err == nil; !ok {
			s.failf("the register after the faults: %w", err)
		}
	})
	return ok
}
