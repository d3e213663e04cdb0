package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Drill is a timetable of faults for a cluster and a fleet on many machines. Every machine is given
// all of it at its start, and plays its own part by its own clock: nothing directs it afterwards.
type Drill struct {
	Start time.Time
	Steps []Step
	// Appliances and Rate, in commits a second, are those of the whole fleet.
	Appliances int
	Rate       float64
	// Entries is how many nodes the appliances of one machine have in their profiles. With 0 they have all.
	Entries int
	// Watching has each appliance watch its object, as an agent does.
	Watching bool
	// WatchingBefore has them do so before a step that powers them off too. That slows their start.
	WatchingBefore bool
	// Bound is how long a call may take with no fault, and Skew the most by which two clocks differ.
	Bound, Skew time.Duration
	// Recovery is how long after the start of a replacement the cluster may take to be healthy.
	Recovery time.Duration
}

// Step is one line of a drill's timetable.
type Step struct {
	At       time.Duration // after the start
	Act      string
	Machines []string      // the nodes and anchors that it is about
	History  time.Duration // the retention that it sets
}

// act is a kind of step.
type act struct {
	about string
	// victims are the appliances that it is about, if any, and storm what it does to them.
	victims func(*Drill) group
	storm   func(*fleet, group)
	forgets bool // the victims must find out what committed
	// onMachines acts need names. Those with a disk are done by the named machines themselves.
	onMachines bool
	disk       func(*machine, context.Context) error
	needs      string // an act that must have come before, on the same machines
	harmless   bool   // calls may not wait because of it
	slows      bool   // The machines stay alive, and the cluster must find that they are slow.
}

// The acts that a part refers to by name.
const (
	actRotate, actEmergency = "rotate", "emergency"
	actCut, actHeal         = "cut", "heal"
	actPartitionEnds        = "partition-ends"
	actRetain               = "retain"
	actRestoreShard         = "restore-shard"
	actReboot, actResume    = "reboot", "resume"
	actReplace              = "replace"
	actPowerOff, actPowerOn = "power-off", "power-on"
	actStop, actStart       = "stop", "start"
	actEnd                  = "end"
)

var acts = map[string]act{
	"measure":    {about: "starts a new line of figures", harmless: true},
	actRotate:    {about: "the admin rotates the keys", harmless: true},
	actEmergency: {about: "the admin rotates them in an emergency", harmless: true},
	actRetain:    {about: "as TIME:retain:DURATION, the admin sets that history retention; one call in 20 of the whole drill replays an old change", harmless: true},
	actCut:       {about: "the first fifth of the appliances are cut off, each in doubt", victims: firstFifth, storm: toEach((*appliance).cutOff)},
	actHeal:      {about: "their links heal, and their connections stay dead", victims: firstFifth, storm: toEach((*appliance).reconnect), needs: actCut},
	"lose-intent": {
		about: "2% lose their state directories, each in doubt", victims: oneIn(50, 1), forgets: true,
		storm: inDoubt((*appliance).restartWithoutIntent),
	},
	"save-appliances": {
		about: "another 2% restart, and their disks are copied", victims: oneIn(50, 2),
		storm: toEach(func(a *appliance) error { return a.reboot(a.dice(), a.saveDisk) }),
	},
	"restore-appliances": {
		about: "those go back to the copies, each in doubt", victims: oneIn(50, 2), forgets: true, needs: "save-appliances",
		storm: inDoubt((*appliance).restartRestored),
	},
	"clone-appliances": {
		about: "another 0.2% get a copy that competes with them for up to a second", victims: oneIn(500, 3),
		storm: inDoubt(func(a *appliance) error { return a.clone(a.dice()) }),
	},
	"save":          {about: "the machines' data directories are copied while they run", onMachines: true, disk: (*machine).save, harmless: true},
	"restore":       {about: "they are killed, and go back to the copies", onMachines: true, disk: (*machine).restore, needs: "save"},
	actRestoreShard: {about: "the same, for all nodes of one shard: it must refuse until the next step, and no other may", onMachines: true, disk: (*machine).restore, needs: "save"},
	"return":        {about: "they are killed, and get back the disks that the restore took out", onMachines: true, disk: (*machine).putBack, needs: actRestoreShard},
	actReboot:       {about: "most anchors of every set lose their memory: all shards must refuse until the next step", onMachines: true, disk: (*machine).reboot},
	actResume:       {about: "the admin gives the word, and waits until the cluster is healthy", needs: actReboot},
	actStop:         {about: "the machines are killed and stay down, and anchors lose their memory", onMachines: true, disk: (*machine).stop},
	actStart:        {about: "they start again", onMachines: true, disk: func(m *machine, _ context.Context) error { return m.start() }, needs: actStop},
	actPowerOff:     {about: "every appliance stops, one in five of them in doubt", victims: oneIn(5, 0), storm: powerOffInDoubt},
	actPowerOn:      {about: "they all start at once; the status must answer, the nodes keep to their memory budgets, and every watch be back in 3 minutes", needs: actPowerOff},

	"partition":      {about: "you cut off the machines of the first fifth of the appliances", victims: firstFifth},
	actPartitionEnds: {about: "you end that", victims: firstFifth, needs: "partition"},
	"slow-disk":      {about: "you make the machines' disks slow; the status must name them before the next step", onMachines: true, slows: true},
	"slow-network":   {about: "you delay their packets, with the same condition", onMachines: true, slows: true},
	"slow-ends":      {about: "you end either", onMachines: true},
	"power-cut":      {about: "you cut the machines' power, and start them again", onMachines: true},
	"destroy":        {about: "you destroy them", onMachines: true},
	actReplace:       {about: "you start new ones from the same folders, with no data; the admin waits until the cluster is healthy", onMachines: true, needs: "destroy"},
	actEnd:           {about: "the load stops, and the audit begins"},
}

// Acts describes the kinds of step, one a line.
func Acts() string {
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(acts)) {
		fmt.Fprintf(&b, "  %-19s %s\n", name, acts[name].about)
	}
	return b.String()
}

func firstFifth(d *Drill) group { return func(n uint32) bool { return int(n) < d.Appliances/5 } }

func oneIn(many, which uint32) func(*Drill) group {
	return func(*Drill) group { return func(n uint32) bool { return n%many == which } }
}

func toEach(do func(*appliance) error) func(*fleet, group) {
	return func(f *fleet, g group) { f.hit(g, do) }
}

// inDoubt lets a fault find a request under way. The fault comes doubtTime after its step.
func inDoubt(do func(*appliance) error) func(*fleet, group) {
	return func(f *fleet, g group) {
		f.hit(g, (*appliance).cutOff)
		sleep(f.ctx, doubtTime)
		f.hit(g, do)
	}
}

func powerOffInDoubt(f *fleet, doubting group) {
	f.hit(doubting, (*appliance).cutOff)
	sleep(f.ctx, doubtTime)
	f.hit(everyone, (*appliance).powerOff)
}

// ParseSteps reads a timetable such as "30s:save:node-1,anchor-2 1m:rotate 2m:end".
func ParseSteps(text string) (steps []Step, _ error) {
	for _, word := range strings.Fields(text) {
		s, err := parseStep(word, steps)
		if err != nil {
			return nil, fmt.Errorf("the step %q: %w", word, err)
		}
		steps = append(steps, s)
	}
	if i := slices.IndexFunc(steps, func(s Step) bool { return s.Act == actEnd }); i < 0 || i != len(steps)-1 {
		return nil, fmt.Errorf("the last step, and no other, must be %q", actEnd)
	}
	if off, on := count(steps, actPowerOff), count(steps, actPowerOn); off != on || on > 1 {
		return nil, fmt.Errorf("%q and %q must come once each, or not at all", actPowerOff, actPowerOn)
	}
	return steps, nil
}

func count(steps []Step, act string) (n int) {
	for _, s := range steps {
		if s.Act == act {
			n++
		}
	}
	return n
}

func parseStep(word string, earlier []Step) (s Step, err error) {
	at, rest, _ := strings.Cut(word, ":")
	var names string
	s.Act, names, _ = strings.Cut(rest, ":")
	if s.Act == actRetain {
		if s.History, err = time.ParseDuration(names); err != nil || s.History < time.Second {
			return s, errors.New("it names no retention of a second or more")
		}
		names = ""
	}
	s.Machines = strings.FieldsFunc(names, func(r rune) bool { return r == ',' })
	a, known := acts[s.Act]
	switch s.At, err = time.ParseDuration(at); {
	case err != nil || !known:
		return s, errors.New("it is not TIME:ACT or TIME:ACT:MACHINE,... with an act that --help lists")
	case s.At < 0 || len(earlier) > 0 && s.At <= earlier[len(earlier)-1].At:
		return s, errors.New("it is not after the one before")
	case a.onMachines && len(s.Machines) == 0:
		return s, errors.New("it names no machine")
	case !a.onMachines && len(s.Machines) > 0:
		return s, errors.New("the act is not about machines")
	}
	var prepared []string
	met := a.needs == ""
	for _, e := range earlier {
		if e.Act == a.needs {
			met, prepared = true, append(prepared, e.Machines...)
		}
	}
	if !met || a.needs != "" && slices.ContainsFunc(s.Machines, func(m string) bool { return !slices.Contains(prepared, m) }) {
		return s, fmt.Errorf("it needs an earlier %q of the same", a.needs)
	}
	return s, nil
}

func (s Step) String() string {
	if s.Act == actRetain {
		return fmt.Sprintf("%.0fs %s %v", s.At.Seconds(), s.Act, s.History)
	}
	return strings.TrimSpace(fmt.Sprintf("%.0fs %s %s", s.At.Seconds(), s.Act, strings.Join(s.Machines, ",")))
}

func (d *Drill) time(s Step) int64 { return d.Start.Add(s.At).UnixNano() }

// retains reports whether history is dropped, and so whether the appliances replay old changes.
func (d *Drill) retains() bool { return count(d.Steps, actRetain) > 0 }

// follow does each step at its time. It skips those that were due before it began.
func (d *Drill) follow(ctx context.Context, do func(Step) error) error {
	began := time.Now()
	for _, s := range d.Steps {
		at := d.Start.Add(s.At)
		if at.Before(began) {
			continue
		}
		if !sleep(ctx, time.Until(at)) {
			return context.Cause(ctx)
		}
		if err := do(s); err != nil {
			return fmt.Errorf("%v: %w", s, err)
		}
	}
	return nil
}
