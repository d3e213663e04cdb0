package sim

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// In some runs the anchors share the nodes' hosts: each node has beside it the anchor of each set that has its index, and so its site.
// The faults here strike all of a host at one instant, and a host's snapshot has all of its disks as of one instant.

// sharedHosts has the snapshots of the hosts. Each has every host's disks, so that several can be put back to one time.
type sharedHosts struct {
	*sim
	snapshots []map[*member]*data
}

// shareHosts adds those faults to the kinds that the run has drawn, and returns them.
func (s *sim) shareHosts() []fault {
	h := &sharedHosts{sim: s}
	h.snapshot()
	each := func(do func(*sim, *program, scene) bool) func(*sim, *program, scene) bool {
		return func(_ *sim, p *program, at scene) (done bool) {
			for _, victim := range s.hostOf(p) {
				done = do(s, victim, at) || done
			}
			return done
		}
	}
	kinds := []fault{
		{"host loses power", pki.Node, each((*sim).losePower)},
		{"host's processes killed", pki.Node, each((*sim).crash)},
		{"host paused", pki.Node, h.pauseHost},
		{"host's disk stalled", pki.Node, h.stallHost},
		{"host cut off", pki.Node, h.cutOffHost},
		{"host wiped", pki.Node, h.wipeHost},
		{"host restored", pki.Node, h.restoreHost},
		{"host restored", pki.Node, h.restoreHost},
		{"hosts restored together", pki.Node, h.restoreHosts},
		{"host cloned", pki.Node, h.cloneHost},
	}
	s.kinds = append(s.kinds, swarm(s, 0.5, kinds)...)
	return kinds
}

// hostOf returns a node's program, and the anchors beside it.
func (s *sim) hostOf(node *program) []*program {
	host := []*program{node}
	for _, m := range s.anchors {
		if m.index == node.index {
			host = append(host, m.inPlace()[0])
		}
	}
	return host
}

func (h *sharedHosts) snapshot() {
	if h.calm {
		return
	}
	disks := map[*member]*data{}
	for _, p := range h.programs(pki.Node, pki.Anchor) {
		disks[p.member] = p.data.copy()
	}
	h.snapshots = append(h.snapshots, disks)
	h.After(h.elections(0.5, 4), h.snapshot)
}

func (h *sharedHosts) pauseHost(_ *sim, node *program, _ scene) bool {
	d := h.downtime()
	for _, p := range h.hostOf(node) {
		if p.alive() {
			h.until(d, p.process.Pause())
		}
	}
	return true
}

func (h *sharedHosts) stallHost(_ *sim, node *program, _ scene) bool {
	d := h.downtime()
	for _, p := range h.hostOf(node) {
		h.until(d, p.data.disk.Stall())
	}
	return true
}

func (h *sharedHosts) cutOffHost(_ *sim, node *program, _ scene) bool {
	inside := h.hostOf(node)
	return h.cut(inside, slices.DeleteFunc(h.everyone(), func(p *program) bool { return slices.Contains(inside, p) }), h.downtime())
}

// replaceHost reboots a host on other disks. A program that has none, since it was added later, keeps its own.
func (h *sharedHosts) replaceHost(node *program, diskOf func(*program) *data) bool {
	if !h.mayForget(node.member) {
		return false
	}
	for _, p := range h.hostOf(node) {
		h.powerOff(p)
		if d := diskOf(p); d != nil {
			h.replace(p, func(*data) *data { return d.copy() })
		}
	}
	return true
}

func (h *sharedHosts) wipeHost(_ *sim, node *program, _ scene) bool {
	return h.replaceHost(node, func(p *program) *data { return h.newData(p.Identity) })
}

func (h *sharedHosts) restoreHost(_ *sim, node *program, _ scene) bool {
	disks := recent(h.sim, h.snapshots)
	return h.replaceHost(node, func(p *program) *data { return disks[p.member] })
}

// restoreHosts may take most hosts back. The warden then returns anchors' disks until its word is true (lives.go).
func (h *sharedHosts) restoreHosts(*sim, *program, scene) bool {
	disks, share, restored := recent(h.sim, h.snapshots), pick(h.sim, 0.6, 1), 0
	for _, node := range h.programs(pki.Node) {
		if h.Chance(share) && h.replaceHost(node, func(p *program) *data { return disks[p.member] }) {
			restored++
		}
	}
	return restored > 1
}

// cloneHost starts a second copy of the node and of each anchor, at the same addresses.
func (h *sharedHosts) cloneHost(_ *sim, node *program, at scene) bool {
	host := h.hostOf(node)
	if !h.clone(node, at) {
		return false
	}
	for _, anchor := range host[1:] {
		h.twin(anchor, at)
	}
	return true
}
