package faults

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// strike is one fault on one machine, with randomness of its own.
type strike struct {
	*run
	random  *rand.Rand
	machine string
	saved   []string // copies of the machine's data directory, some of them from abandoned pasts
}

type machineFault struct {
	name string
	// losesData faults are what the fault model limits.
	losesData   bool
	lingers     bool // it may go unnoticed
	nodesOnly   bool
	anchorsOnly bool
	// endsMemory says that an anchor loses its memory, which counts as losing data. A limit on files holds on tmpfs too.
	endsMemory bool
	ofLinks    bool // it needs proxies
	do         func(strike) error
}

var machineFaults = []machineFault{
	{name: "killed", do: func(s strike) error { return s.during(s.cluster.Kill, s.cluster.start) }},
	{name: "stopped", do: func(s strike) error { return s.during(s.cluster.Stop, s.cluster.start) }},
	{name: "paused", do: func(s strike) error { return s.during(s.cluster.Pause, s.cluster.Resume) }},
	{name: "cut off", ofLinks: true, do: func(s strike) error { return s.suffer(weather{Cut: true}, true, true) }},
	{name: "cut off one way", ofLinks: true, do: func(s strike) error {
		out := s.random.IntN(2) == 0
		return s.suffer(weather{Cut: true}, out, !out)
	}},
	{name: "on lossy links", ofLinks: true, do: func(s strike) error { return s.suffer(weather{Loss: 0.1}, true, true) }},
	{name: "on slow links", ofLinks: true, do: func(s strike) error {
		return s.suffer(weather{Delay: between(s.random, 5*time.Millisecond, 300*time.Millisecond)}, true, true)
	}},
	{name: "starved", do: func(s strike) error {
		mend, err := s.cluster.starve(s.machine)
		s.hold()
		return errors.Join(err, mend())
	}},
	{name: "disk full", endsMemory: true, do: strike.fillDisk},
	{name: "rebooted", losesData: true, anchorsOnly: true, do: func(s strike) error { return s.during(s.cluster.PowerOff, s.cluster.start) }},
	{name: "restored", losesData: true, do: func(s strike) error {
		return s.offline(func() error { return s.cluster.RestoreData(s.machine, s.saved[s.random.IntN(len(s.saved))]) })
	}},
	{name: "wiped", losesData: true, do: func(s strike) error {
		return s.offline(func() error { return s.cluster.Wipe(s.machine) })
	}},
	{name: "corrupted", losesData: true, lingers: true, do: strike.corrupt},
	{name: "cloned", losesData: true, nodesOnly: true, do: strike.clone},
}

func (s strike) hold() { s.wait(between(s.random, 0, 2*time.Second)) }

func (s strike) during(do, undo func(string) error) error {
	if err := do(s.machine); err != nil {
		return err
	}
	s.hold()
	return undo(s.machine)
}

// offline changes the disk of a machine that has crashed. An anchor keeps its memory one time in four.
func (s strike) offline(edit func() error) error {
	crash := s.cluster.PowerOff
	if s.random.IntN(4) == 0 {
		crash = s.cluster.Kill
	}
	return s.during(func(name string) error {
		if err := crash(name); err != nil {
			return err
		}
		return edit()
	}, s.cluster.start)
}

// suffer gives weather to the machine's links with all others, or with about half of them.
func (s strike) suffer(w weather, out, in bool) error {
	peers, all := map[string]bool{}, s.random.IntN(3) > 0
	for _, name := range s.cluster.Machines() {
		peers[name] = all || s.random.IntN(2) == 0
	}
	heal := s.cluster.afflict(w, func(from, to string) bool {
		return out && from == s.machine && peers[to] || in && to == s.machine && peers[from]
	})
	s.hold()
	heal(s.random.IntN(4) == 0)
	return nil
}

// fillDisk fails all writes, or those to large files. The machine may stop or carry on.
func (s strike) fillDisk() error {
	limit := uint64(s.random.IntN(2) * (len(s.cluster.Log(s.machine)) + s.random.IntN(1<<20)))
	return s.during(func(name string) error { return limitFiles(s.cluster.Process(name).PID(), limit) }, s.cluster.start)
}

// corrupt damages what the machine stores. An anchor may then refuse to start, and is replaced by an empty one.
func (s strike) corrupt() error {
	c := s.cluster
	if err := s.offline(func() error { return corrupt(s.random, c.DataDir(s.machine)) }); err != nil {
		return err
	}
	if s.wait(500 * time.Millisecond); !c.Running(s.machine) && slices.Contains(c.Anchors(), s.machine) {
		s.say("%s refuses its disk, and is wiped", s.machine)
		return c.restore([]string{s.machine}, nil)
	}
	return nil
}

// clone starts a copy of the node's folder beside it, and for a while sends about half of the other
// nodes to it. Either may stop. Then the copy goes, and with it whatever only it had stored.
func (s strike) clone() error {
	c := s.cluster
	if !c.spareInUse.TryLock() {
		return nil
	}
	defer c.spareInUse.Unlock()
	dir := c.Path("clone")
	if err := errors.Join(local.CopyDir(c.Path(s.machine), dir), editFile(filepath.Join(dir, "machine.toml"), func(config []byte) ([]byte, error) {
		return bytes.Replace(config, []byte(c.listen[s.machine]), []byte(c.spare), 1), nil
	})); err != nil {
		return err
	}
	log, err := os.OpenFile(c.LogPath(s.machine), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(c.binary, "serve", dir)
	cmd.Stderr = log
	twin, err := local.Spawn(cmd)
	if err != nil {
		return err
	}
	for _, p := range c.proxies {
		if p.to == s.machine && s.random.IntN(2) == 0 {
			p.redirect(c.spare)
		}
	}
	s.hold()
	s.hold()
	for _, p := range c.proxies {
		if p.to == s.machine {
			p.redirect(c.listen[s.machine])
		}
	}
	s.hold()
	return errors.Join(twin.Kill(), os.RemoveAll(dir), c.start(s.machine))
}
