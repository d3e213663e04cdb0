package sim

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// commands is an appliance that only runs commands. Each opens a client, makes one call and closes it, so no later news reaches it.
type commands struct {
	process *machine.Process
	profile *ledgerlock.Profile
	disk    *machine.Disk
}

// startCommands starts such an appliance. Its profile names the nodes that the cluster has now.
func (s *sim) startCommands() {
	id := pki.Identity{Role: pki.Client, Name: "commands", Read: []string{objectPrefix}}
	k := &commands{profile: &ledgerlock.Profile{Credentials: s.issue(id)}, disk: s.NewDisk(id.Name)}
	for _, m := range s.nodes {
		k.profile.Addresses = append(k.profile.Addresses, m.Name)
	}
	s.commands = k
	k.process = s.NewMachine(id.Name).Start(id, func(p *machine.Process) {
		// The first command to be served stays for long enough to test its ticket, as a commit would.
		for lingers := s.election; host.Sleep(p.Context(), p, s.elections(1, 8)) && !s.recovered; {
			if _, served := s.runCommand(k, lingers); served {
				lingers = 0
			}
		}
		s.checkCommands(k)
	})
}

// runCommand returns the list of nodes that the state directory has afterwards.
func (s *sim) runCommand(k *commands, lingers time.Duration) (_ *pb.NodeList, served bool) {
	p := k.process
	var state *intent.Directory
	library, err := ledgerlock.New(k.profile, func(c *setup.Client) {
		c.Runtime, c.Network, c.Dir = p, p, p.Dir(k.disk)
		c.OnState = func(d *intent.Directory) { state = d }
	})
	s.must(err)
	ctx, cancel := p.WithTimeout(s.elections(2, 8))
	defer cancel()
	_, err = library.Head(ctx, pick(s, s.names...))
	host.Sleep(ctx, p, lingers)
	_ = library.Close() // It fails only to write hints.
	return state.Nodes(ctx), err == nil
}

// checkCommands requires that commands which are served learn of the nodes, as a handshake would have told them.
// It allows for three, since the node that answers one may be a moment behind.
func (s *sim) checkCommands(k *commands) {
	current := s.current
	isNews := func(n *pb.NodeInfo) bool { return !n.Leaving && !slices.Contains(k.profile.Addresses, n.Address) }
	if !slices.ContainsFunc(current.Nodes, isNews) {
		return
	}
	for range 3 {
		list, served := s.runCommand(k, 0)
		if !served {
			return
		}
		if list.GetEdition() >= current.NodesEdition() {
			s.note("commands that know of new nodes")
			return
		}
		host.Sleep(k.process.Context(), k.process, 4*s.election)
	}
	s.failf("an appliance that only runs commands is served, and does not learn of the new nodes")
}

// awaitCommands lets that check end.
func (s *sim) awaitCommands(c *caller) (ok bool) {
	for s.commands != nil && s.commands.process.Alive() && host.Sleep(c.process.Context(), c.process, s.election) {
	}
	return s.Err() == nil
}
