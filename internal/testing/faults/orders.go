package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// A scenario runs its fleets as child processes, since one process may open only so many files.
// It writes a FleetConfig and then orders to each, as JSON, and reads a report for each.

type order struct {
	Do   verb
	Rate float64       // for pace: calls a second for each appliance
	Gap  time.Duration // for abuse
}

type verb int

const (
	pace         verb = iota // change the rate
	abuse                    // start the clients' own faults
	spare                    // stop them
	commit                   // have every appliance commit once
	doubt                    // cut the victims off, each with a request in flight
	reconnect                // heal their links, and leave their connections dead
	loseIntent               // restart them with empty state directories
	powerOff                 // end every appliance's process
	powerOn                  // start them all at once, and wait until each has its head and its verdicts
	strand                   // cut every link, and leave its connections open at the nodes for good
	comeBack                 // heal the links, and wait as for powerOn
	awaitWatches             // wait until a node holds the watch of each
	account                  // only report
	finish
	abandon // finish with no audit
)

type report struct {
	Faults  Tally
	Effort  Effort  // since the process began
	Returns []int64 // when each appliance was back, after an order that waits for that
	Error   string
}

// ServeFleet is the child's side.
func ServeFleet(ctx context.Context, in io.Reader, out io.Writer) error {
	orders, reports := json.NewDecoder(in), json.NewEncoder(out)
	var config FleetConfig
	if err := orders.Decode(&config); err != nil {
		return fmt.Errorf("reading the fleet's description: %w", err)
	}
	f, err := startFleet(ctx, config)
	for o := (order{}); ; {
		r := report{Effort: effortSoFar()}
		if err == nil && (o.Do == powerOn || o.Do == comeBack || o.Do == awaitWatches) {
			r.Returns, f.returns = f.returns, nil
		}
		if err == nil && o.Do == awaitWatches {
			err = f.failed()
		}
		if err == nil && o.Do >= finish {
			r.Faults, err = f.finish(o.Do == finish)
		}
		if err != nil {
			r.Error = err.Error()
		}
		if err := reports.Encode(r); err != nil || r.Error != "" || o.Do >= finish {
			return err
		}
		if err = orders.Decode(&o); err == nil {
			f.obey(o)
		}
	}
}

func (f *fleet) obey(o order) {
	switch o.Do {
	case pace:
		f.setRate(o.Rate * float64(f.Clients) * f.busyness())
	case abuse:
		f.abuse(o.Gap)
	case spare:
		f.stopAbuse()
	case powerOff:
		f.hit(everyone, (*appliance).powerOff)
	case powerOn:
		f.hit(everyone, (*appliance).powerOn)
		f.noteReturns()
	case strand:
		f.hit(everyone, (*appliance).strand)
	case comeBack:
		f.hit(everyone, (*appliance).comeBack)
		f.noteReturns()
	case awaitWatches:
		f.awaitWatches(watchBound, func(_ *appliance, since int64) { f.returns = append(f.returns, since) })
	case commit:
		if err := f.commitEverywhere(); err != nil {
			f.fail(err)
		}
	}
	if !f.Victims {
		return
	}
	switch o.Do {
	case doubt:
		f.hit(everyone, (*appliance).cutOff)
	case reconnect:
		f.hit(everyone, (*appliance).reconnect)
	case loseIntent:
		f.hit(everyone, (*appliance).restartWithoutIntent)
	}
}

// noteReturns takes the times at which the appliances have caught up, for the next report.
func (f *fleet) noteReturns() {
	for _, a := range f.appliances {
		if head := a.process.Load().caughtUp.head; head != 0 {
			f.returns = append(f.returns, head)
		}
	}
}

// child is the scenario's side.
type child struct {
	process *local.Process
	orders  *json.Encoder
	reports *json.Decoder
	pipe    io.Closer
}

func startChild(command []string, config FleetConfig) (*child, error) {
	// Unlike a pipe from exec.Cmd, this one can be read after the child has ended.
	reports, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdout, cmd.Stderr = out, os.Stderr
	orders, err := cmd.StdinPipe()
	if err != nil {
		return nil, errors.Join(err, reports.Close())
	}
	c := &child{orders: json.NewEncoder(orders), reports: json.NewDecoder(reports), pipe: reports}
	if c.process, err = local.Spawn(cmd); err != nil {
		return nil, errors.Join(err, reports.Close())
	}
	return c, c.orders.Encode(config)
}

func (c *child) await() (report, error) {
	var r report
	if err := c.reports.Decode(&r); err != nil {
		return r, fmt.Errorf("a load process has ended: %w", errors.Join(err, c.process.Wait()))
	}
	if r.Error != "" {
		return r, errors.New(r.Error)
	}
	return r, nil
}

func (c *child) kill() {
	_ = c.process.Kill()
	_ = c.pipe.Close()
}
