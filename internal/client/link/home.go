package link

// A client's home is a node that it has reached by that node's own address, and that has answered it without forwarding.
// The next process dials it first, so a fleet that restarts need not move again.

// HomeMemory keeps the address of the home for the next process. Its methods never wait.
// The key stands for the profile's addresses: whoever changes those may want the client to take another way.
type HomeMemory interface {
	// Home returns "" if it has none for the key.
	Home(key string) (address string)
	// KeepHome forgets the home if the address is "".
	KeepHome(key, address string)
}

// RememberHome gives the pool a memory of its home, before its first call.
func (p *Pool) RememberHome(m HomeMemory) { p.homes = m }

// keepHome remembers a connection's node. If that is nil or not direct, it forgets the home.
func (p *Pool) keepHome(c *conn) {
	if c == nil {
		p.keepHomeAt("", false)
	} else {
		p.keepHomeAt(c.address, c.direct)
	}
}

func (c *core) keepHomeAt(address string, direct bool) {
	switch {
	case c.homes == nil:
	case direct:
		c.homes.KeepHome(c.cluster.Nodes.ProfileKey(), address)
	default:
		c.homes.KeepHome(c.cluster.Nodes.ProfileKey(), "")
	}
}

// checkHome forgets a home that another node has beaten to the greeting, so that it slows no later start.
func (p *Pool) checkHome(main *conn) {
	if s := &p.search; s.home != "" {
		if s.home != main.address {
			p.keepHome(nil)
		}
		s.home = ""
	}
}
