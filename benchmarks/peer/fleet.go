package main

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// A fleet's load runs in several processes, called parts, since one may not open a file for every client.
// On its standard input and output, a part answers its assignment with its share once it is ready,
// each offer with a report, and the end of its input with its heads.

const (
	rolePart = "part"
	// clientsPerPart is what ledgerlock.sh gives each of its parts under a limit of 20,000 open files.
	clientsPerPart = 15_000
)

func partCount() int { return max(*parts, (*objects+clientsPerPart-1)/clientsPerPart) }

type assignment struct {
	Share     share
	Addresses []string
	Dir       string // This holds the CA.
}

type part struct {
	input io.Closer
	*gob.Encoder
	*gob.Decoder
}

type fleet []part

// startFleet returns once every client has connected, and has committed once.
func startFleet(ctx context.Context, c *cluster, front front) (fleet, error) {
	addresses, err := front.open(ctx, c)
	if err != nil {
		return nil, err
	}
	if err := awaitListeners(ctx, addresses); err != nil {
		return nil, err
	}
	f := make(fleet, partCount())
	for i := range f {
		if f[i], err = startPart(ctx, c, i); err != nil {
			return nil, err
		}
		if err := f[i].Encode(assignment{share{i, len(f)}, addresses, c.dir}); err != nil {
			return nil, err
		}
	}
	_, err = answers[share](f)
	return f, err
}

func startPart(ctx context.Context, c *cluster, index int) (part, error) {
	argv, err := inRole(rolePart)
	if err != nil {
		return part{}, err
	}
	cores, err := coresOf(index)
	if err != nil {
		return part{}, err
	}
	cmd := exec.CommandContext(ctx, "taskset", append([]string{"--cpu-list", cores}, argv...)...)
	cmd.Stderr = os.Stderr
	input, err1 := cmd.StdinPipe()
	output, err2 := cmd.StdoutPipe()
	if err := errors.Join(err1, err2, cmd.Start()); err != nil {
		return part{}, err
	}
	c.running.Go(func() {
		<-ctx.Done() // Wait closes the output, which is read until then.
		_ = cmd.Wait()
	})
	return part{input, gob.NewEncoder(input), gob.NewDecoder(output)}, nil
}

// coresOf lists a part's share of this process's cores, or all of them if they don't divide evenly, as ledgerlock.sh does.
func coresOf(index int) (string, error) {
	var allowed unix.CPUSet
	err := unix.SchedGetaffinity(0, &allowed)
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	if each := len(cores) / partCount(); len(cores)%partCount() == 0 {
		cores = cores[index*each:][:each]
	}
	return strings.Join(cores, ","), err
}

// answers reads the next answer of every part.
func answers[T any](f fleet) ([]T, error) {
	all := make([]T, len(f))
	for i, p := range f {
		if err := p.Decode(&all[i]); err != nil {
			return nil, fmt.Errorf("part %d of the load has failed: %w", i+1, err)
		}
	}
	return all, nil
}

func (f fleet) offer(_ context.Context, o offer) (*load.Report, error) {
	for _, p := range f {
		if err := p.Encode(o); err != nil {
			return nil, err
		}
	}
	reports, err := answers[*load.Report](f)
	if err != nil {
		return nil, err
	}
	return load.Merge(reports)
}

func (f fleet) finish() ([]head, error) {
	for _, p := range f {
		if err := p.input.Close(); err != nil {
			return nil, err
		}
	}
	ofParts, err := answers[[]head](f)
	if err != nil {
		return nil, err
	}
	heads := make([]head, *objects)
	for object := range heads {
		heads[object] = ofParts[object%len(f)][object/len(f)]
	}
	return heads, nil
}

// servePart is the life of a part.
func servePart(ctx context.Context, front front) error {
	input, output := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	var a assignment
	if err := input.Decode(&a); err != nil {
		return err
	}
	ca, err := loadAuthority(a.Dir)
	if err != nil {
		return err
	}
	j, err := newJob(ctx, a.Share, func(ctx context.Context, object int) (committer, error) {
		config, err := ca.clientConfig(fmt.Sprintf("appliance-%d", object))
		if err != nil {
			return nil, err
		}
		address := a.Addresses[object%len(a.Addresses)]
		if *cold {
			return newColdClient(ctx, front, address, config)
		}
		return front.dial(ctx, address, config)
	})
	if err != nil {
		return err
	}
	for answer := any(a.Share); ; {
		if err := output.Encode(answer); err != nil {
			return err
		}
		var o offer
		if err := input.Decode(&o); errors.Is(err, io.EOF) {
			return output.Encode(j.heads)
		} else if err != nil {
			return err
		}
		from := o.Window.From
		o.Window.From = time.Now().Add(time.Until(from)) // So the window follows the monotonic clock.
		report, err := j.offer(ctx, o)
		if err != nil {
			return err
		}
		report.From, report.Connections, answer = from, j.size(), report
	}
}
