package sim

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// These are the faults that make a disk forget. Each puts the disk that it replaces among the member's
// saved states, so that a later restore can bring it back, and the operator can return it.

// nextSnapshot saves some running program's data directory, now and then.
func (s *sim) nextSnapshot() {
	if s.calm {
		return
	}
	p := pick(s, s.everyone()...)
	if p.Role == pki.Node && s.Chance(0.4) {
		s.copySlowly(p.member, p.data)
	} else {
		p.saved = append(p.saved, p.data.copy())
	}
	s.After(s.elections(0.05, 1), s.nextSnapshot)
}

// copySlowly copies the log file by file, and the store at some point between, while the node goes on.
func (s *sim) copySlowly(m *member, from *data) {
	to, names := &data{disk: s.NewDisk(m.Name)}, from.disk.Names()
	pause, storeAt := s.elections(0.01, 2), s.Rand.IntN(len(names)+1)
	var step func(int)
	step = func(i int) {
		if i == storeAt {
			to.store = from.copyStore(true)
		}
		if i == len(names) {
			m.saved = append(m.saved, to)
			return
		}
		s.After(pause, func() {
			from.disk.CopyFile(names[i], to.disk)
			step(i + 1)
		})
	}
	step(0)
}

// mayForget keeps damage within what the design covers: any client and any anchor, and the nodes that this seed has drawn.
func (s *sim) mayForget(m *member) bool { return m.Role != pki.Node || slices.Contains(s.victims, m) }

// replace restarts a program on what change makes of a copy of its disk.
func (s *sim) replace(p *program, change func(current *data) *data) bool {
	if !s.mayForget(p.member) {
		return false
	}
	if s.Chance(0.5) {
		s.kill(p)
	} else {
		s.powerOff(p)
	}
	defer s.startAfter(p, s.downtime())
	next := change(p.data.copy())
	// An anchor is trusted with no admin on init's word. Only as many as the budget may then forget.
	trusted := p.Role == pki.Anchor && hasFirstWord(next)
	if trusted && !s.withinBudget(p.member) {
		return false
	}
	if s.replaceData(p, next); trusted {
		s.forgets(p)
	}
	if p.replaced() {
		s.counts["disks of replaced anchors struck"]++
	}
	return true
}

func (s *sim) replaceData(p *program, next *data) {
	s.strikeDisk(p, func() { p.saved, p.data, p.damaged = append(p.saved, p.data), next, true })
}

func (s *sim) anySaved(m *member) *data { return recent(s, m.saved).copy() }

func (s *sim) restore(p *program, _ scene) bool {
	p.lostUntil = max(p.lostUntil, s.Now())
	for _, other := range p.programs {
		if other != p && other.data == p.data { // It keeps the directory that is replaced, so the two are clones from now on.
			p.lostUntil, other.lostUntil = math.MaxInt64, math.MaxInt64
		}
	}
	return s.replace(p, func(*data) *data { return s.anySaved(p.member) })
}

func (s *sim) restoreNodes(_ *program, at scene) bool {
	if len(s.victims) < len(s.nodes) {
		return false
	}
	for _, p := range s.programs(pki.Node) {
		s.restore(p, at)
	}
	return true
}

func (s *sim) wipe(p *program, _ scene) bool {
	return s.replace(p, func(*data) *data { return s.newData(p.Identity) })
}

// mix keeps only the log or only the store, and takes the other from an earlier time.
func (s *sim) mix(p *program, _ scene) bool {
	return s.replace(p, func(current *data) *data {
		earlier := s.anySaved(p.member)
		return pick(s, &data{disk: current.disk, store: earlier.store}, &data{disk: earlier.disk, store: current.store})
	})
}

// corrupt damages files while the program is down.
func (s *sim) corrupt(p *program, _ scene) bool {
	p.lostUntil = max(p.lostUntil, s.Now())
	return s.replace(p, func(d *data) *data {
		for range pick(s, 1, 1, 3) {
			s.damageFile(p.member, d)
		}
		return d
	})
}

func (s *sim) damageFile(m *member, d *data) {
	m.rotted = m.rotted || m == s.rotting
	switch names := d.disk.Names(); {
	case len(names) == 0:
	case s.Chance(0.25):
		d.disk.Delete(recent(s, names))
	case m.Role == pki.Node && m != s.rotting && s.maxContents >= host.BlockSize/4:
		// A store may point into any older segment. Damage there is rot.
		d.disk.Damage(names[len(names)-1], s.spoil)
	default:
		d.disk.Damage(recent(s, names), s.spoil)
	}
}

// spoil flips a bit, zeroes a stretch, or cuts the end off. It aims at bytes that are not padding.
func (s *sim) spoil(b []byte) []byte {
	if len(b) == 0 {
		return b
	}
	at := s.Rand.IntN(len(b))
	for try := 0; try < 40 && b[at] == 0; try++ {
		at = s.Rand.IntN(len(b))
	}
	switch s.Rand.IntN(4) {
	case 0:
		return b[:at]
	case 1:
		clear(b[at:min(at+512, len(b))])
	default:
		b[at] ^= 1 << s.Rand.IntN(8)
	}
	return b
}

// rot is damage that may show only after the node has made new promises, when no earlier disk can stand in
// for this one: to the log of a running node, or to a store. So it strikes one node only.
func (s *sim) rot(*program, scene) bool {
	if s.rotting == s.dead {
		return false
	}
	p := pick(s, s.rotting.programs...)
	s.log.Info("rotting", "on", p)
	if p.damaged, p.rotted, p.damagedLive = true, true, true; s.Chance(0.3) {
		s.strikeDisk(p, func() { s.damageFile(p.member, p.data) })
		return true
	}
	return s.replace(p, func(d *data) *data {
		names, _ := d.store.List(storeDir) // none if it is missing
		if slices.Sort(names); len(names) == 0 {
			return d
		}
		if paths := d.storeFiles(d.store.PathJoin(storeDir, pick(s, names...))); len(paths) > 0 {
			s.damageStoreFile(d.store, pick(s, paths...))
		}
		return d
	})
}

func (s *sim) damageStoreFile(store *vfs.MemFS, path string) {
	s.log.Info("damaging", "file", path)
	f, err := store.Open(path)
	s.must(err)
	contents, err := io.ReadAll(f)
	s.must(errors.Join(err, f.Close()))
	if s.must(store.Remove(path)); s.Chance(0.9) {
		f, err = store.Create(path, vfs.WriteCategoryUnspecified)
		s.must(err)
		contents = s.spoil(contents)
		s.spoiledTables = append(s.spoiledTables, slices.Clone(contents))
		_, err = f.Write(contents)
		s.must(errors.Join(err, f.Sync(), f.Close()))
	}
	dir, err := store.OpenDir(store.PathDir(path))
	s.must(err)
	s.must(errors.Join(dir.Sync(), dir.Close()))
}

// clone starts a copy beside its original, at the same address. After a while one of the two goes.
func (s *sim) clone(p *program, _ scene) bool {
	if !s.mayForget(p.member) || len(p.programs) > 2 {
		return false
	}
	p.damaged, p.lostUntil = true, math.MaxInt64 // It never gets what its twin writes.
	twin := s.install(p.member, fmt.Sprintf("%s/clone-%d", p.Name, len(s.undo)), pick(s, p.data.copy(), s.anySaved(p.member)))
	s.start(twin)
	// The original may be slow to hear that it is superseded, and meet its peers again before it does.
	if s.Chance(0.7) {
		s.cut([]*program{p}, s.programs(pki.Anchor), s.elections(2, 15))
	}
	switch s.Rand.IntN(3) {
	case 0:
		s.cutFromNodes(p, scene{})
	case 1:
		s.pause(p, scene{})
	}
	if s.Chance(0.5) { // the peers dial again, and may reach either
		s.After(s.elections(1, 8), func() { s.strike(fault{"kill", p.Role, (*sim).crash}, scene{actor: twin}) })
	}
	s.until(s.elections(1, 15), func() {
		if p.member != s.dead {
			s.remove(pick(s, p.programs...))
		}
	})
	return true
}

// share starts a second process on an appliance's state directory.
func (s *sim) share(p *program, _ scene) bool {
	if len(p.programs) > 2 {
		return false
	}
	twin := s.install(p.member, fmt.Sprintf("%s/second-%d", p.Name, len(s.undo)), p.data)
	s.start(twin)
	s.until(s.elections(1, 15), func() { s.remove(pick(s, p.programs...)) })
	return true
}
