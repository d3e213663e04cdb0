package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// All that a status says is wrong comes from one list of findings, and so does whether it is healthy.

type finding struct {
	text  string
	doubt bool // It has not been shown to work in time, and may only be slow.
	// unhealthy is set if callers may be refused now, or a shard lacks a replica.
	unhealthy bool
}

// Healthy reports whether every shard takes commits, every replica has joined, and no node turns clients away.
func (s *Status) Healthy() bool {
	return len(s.Shards) > 0 && !slices.ContainsFunc(s.findings(), func(f finding) bool { return f.unhealthy })
}

// KnownUnhealthy reports whether the cluster is not Healthy for a fault, and not just for a doubt.
func (s *Status) KnownUnhealthy() bool {
	return len(s.Shards) == 0 || slices.ContainsFunc(s.findings(), func(f finding) bool { return f.unhealthy && !f.doubt })
}

// Problems lists all that is wrong, and then the doubts.
func (s *Status) Problems() []string { return slices.Concat(s.Faults(), s.Doubts()) }

// Faults lists what is known to be wrong.
func (s *Status) Faults() []string { return s.texts(false) }

// Doubts lists what has not been shown to work in time. It may only be slow.
func (s *Status) Doubts() []string { return s.texts(true) }

func (s *Status) texts(doubts bool) (texts []string) {
	for _, f := range s.findings() {
		if f.doubt == doubts {
			texts = append(texts, f.text)
		}
	}
	return texts
}

func (s *Status) findings() (all []finding) {
	addAs := func(f finding, wrong bool, who, problem string) {
		if wrong {
			f.text = who + ": " + problem
			all = append(all, f)
		}
	}
	add := func(wrong bool, who, problem string) { addAs(finding{}, wrong, who, problem) }
	fail := func(wrong bool, who, problem string) { addAs(finding{unhealthy: true}, wrong, who, problem) }
	fail(s.UpgradeUnfinished && s.Level < pb.PreviousLevel, "the cluster", "it takes no commits and serves only admins, since its feature level is too old: "+pb.HowToUpgrade)
	for _, n := range s.Nodes {
		addAs(finding{doubt: n.Unknown}, n.Problem != "", n.Name, n.Problem)
		fail(n.TurnsClientsAway, n.Name, "it has no room for more clients, and turns them away: if that lasts, raise its limit on open files, or add nodes")
	}
	for _, a := range s.Anchors {
		addAs(finding{doubt: a.Unknown}, a.Problem != "", a.Name, a.Problem)
	}
	for _, r := range s.Removals {
		add(true, r.Node, r.Problem)
	}
	for _, l := range s.BrokenLinks {
		addAs(finding{doubt: l.Unknown}, true, "the link from "+l.From+" to "+l.To, l.Problem)
	}
	for _, shard := range s.Shards {
		name := shard.Name()
		addAs(finding{doubt: shard.Unknown, unhealthy: true}, !shard.Serving || shard.Problem != "", name, cmp.Or(shard.Problem, "not serving"))
		for _, r := range shard.Replicas {
			fail(!r.Joined, name+" on "+r.Node, cmp.Or(r.Problem, "not joined"))
			add(r.Joined && r.Damage != "", name+" on "+r.Node, "its store is damaged, and waits to be rebuilt: "+r.Damage)
			add(r.Joined && r.Seeking, name+" on "+r.Node, "it has damaged contents, and has yet to hear from a node that may have the last copy")
			add(r.DamagedVersions > 0 && !r.Seeking, name+" on "+r.Node, fmt.Sprintf("%d versions have damaged contents that no peer could supply: audit names them", r.DamagedVersions))
			addAs(finding{doubt: true}, r.Unread, name+" on "+r.Node, "it has not finished reading its store for damage: wait longer")
		}
	}
	return all
}
