package scenario

import (
	"bytes"
	"errors"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// ticketHolder sends datagrams without the library, straight to a node's port, and sees all that comes back.
type ticketHolder struct {
	*datagram.Client
	cluster *cluster
	source  netip.AddrPort
	ahead   time.Duration // Its requests are dated this far from the time.
}

// askForTicket returns the node's answer, with the ticket that it brings, if any.
func (c *cluster) askForTicket(as pki.Identity, at *server) (h *ticketHolder, reply *pb.Reply) {
	c.NewMachine("holder").Do(as, patience, func(p *machine.Process) {
		stream := must.Get(p.Dial(p.Context(), at.address(), pki.Node, time.Second))
		conn := transport.NewConn(p, stream, new(pb.Hello))
		conn.Send(&pb.Request{Tag: 1, Call: &pb.Request_Ticket{Ticket: new(pb.TicketCall)}})
		must.Get(conn.ReceiveHello())
		if reply = must.Get(conn.ReceiveReply(transport.MaxFrame)); reply.Ticket != nil {
			keys := must.Get(datagram.ExportKeys(transport.ExporterOf(stream), reply.Ticket.Context))
			h = &ticketHolder{Client: must.Get(datagram.NewClient(reply.Ticket.Sealed, keys)), cluster: c, source: netip.MustParseAddrPort("192.0.2.1:1")}
		}
	})
	c.RunFor(time.Second) // Every node now has the key.
	return h, reply
}

func (c *cluster) newTicketHolder(as pki.Identity) *ticketHolder {
	c.t.Helper()
	h, reply := c.askForTicket(as, c.a)
	if h == nil {
		c.t.Fatal("no ticket:", reply)
	}
	return h
}

func (h *ticketHolder) seal(tag uint64, request *pb.Request, padTo int) []byte {
	header := datagram.Header{Tag: tag, Date: machine.Epoch.Add(h.cluster.Now() + h.ahead)}
	return must.Get(h.Seal(nil, header, must.Get(request.MarshalVT()), padTo))
}

// heard is what has come back for some datagrams.
type heard struct {
	replies []*pb.Reply
	bytes   int
	refused bool
}

// listen runs a part of a script, and then gives the nodes time to answer.
func (h *ticketHolder) listen(script func()) (got heard) {
	var parts datagram.Assembly
	h.cluster.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer || d.Source != h.source {
			return
		}
		got.bytes += len(d.Payload)
		part, err := h.Open(slices.Clone(d.Payload))
		if errors.Is(err, datagram.ErrUnknownKey) {
			got.refused = true
			return
		}
		must.Do(err)
		if encoded, whole := parts.Add(&part); whole {
			reply := &pb.Reply{Tag: part.Tag}
			must.Do(reply.UnmarshalVT(encoded))
			got.replies = append(got.replies, reply)
		}
	}
	script()
	h.cluster.RunFor(4 * moment)
	h.cluster.OnDatagram = nil
	return got
}

func (h *ticketHolder) inject(to *server, sealed []byte) {
	for part := range datagram.Split(sealed) {
		to.process.Inject(slices.Clone(part), h.source)
	}
}

func (h *ticketHolder) send(to *server, sealed []byte) heard {
	return h.listen(func() { h.inject(to, sealed) })
}

// ask returns the only reply to a fully padded request, or nil if there is none.
func (h *ticketHolder) ask(to *server, request *pb.Request) *pb.Reply {
	h.cluster.t.Helper()
	tag := host.Random()
	got := h.send(to, h.seal(tag, request, datagram.MaxSize))
	if len(got.replies) == 0 {
		return nil
	}
	must.Equal(h.cluster.t, len(got.replies), 1)
	must.Equal(h.cluster.t, got.replies[0].Tag, tag)
	return got.replies[0]
}

func (h *ticketHolder) isServedBy(nodes ...*server) {
	h.cluster.t.Helper()
	for _, s := range nodes {
		if reply := h.ask(s, readRequest()); len(reply.GetProofs()) != 1 || len(reply.Certificates) != 1 {
			h.cluster.t.Fatalf("%s answers %v", s.Name, reply)
		}
	}
}

// isRefusedByAll checks that the holder is sent for another ticket, which works.
func (h *ticketHolder) isRefusedByAll() {
	c := h.cluster
	c.t.Helper()
	for _, s := range c.nodes {
		if got := h.send(s, h.seal(1, readRequest(), 0)); !got.refused || len(got.replies) > 0 {
			c.t.Fatalf("%s answers %+v", s.Name, got)
		}
	}
	c.newTicketHolder(applianceID).isServedBy(c.nodes...)
}

func pingRequest() *pb.Request { return &pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}} }

func TestATicketIsGoodAtEveryNodeAfterAllHaveLostPower(t *testing.T) {
	c := newCluster(t, withGateway)
	c.fill(1, 1)
	h := c.newTicketHolder(applianceID)
	h.isServedBy(c.nodes...)
	// A saved map is durable only once the log has synced their directory. A node that loses the first to list a key refuses its tickets.
	each(c.nodes, func(s *server) { s.disk.CopyFile("0-map", s.disk) })
	keeper := c.nodes[3] // It alone has the control group.
	keeper.kill()
	each(slices.Concat(c.nodes[:3], c.nodes[4:]), (*server).losePower)
	c.RunFor(2 * time.Second)
	must.Equal(t, h.send(c.a, h.seal(1, readRequest(), 0)).bytes, 0) // A refusal would send a whole fleet for handshakes.
	waited := h.listen(func() {
		keeper.start()
		c.RunFor(patience)
	})
	must.Equal(t, len(waited.replies), 1)
	h.isServedBy(c.nodes...)
}

func TestAPingByDatagramBringsTheGreetingInAFullDatagram(t *testing.T) {
	c := newCluster(t)
	h, ping := c.newTicketHolder(applianceID), pingRequest()
	ping.GetPing().WantsPadding = true
	got := h.send(c.b, h.seal(1, ping, datagram.MaxSize))
	must.Equal(t, got.bytes, datagram.MaxSize)
	must.Equal(t, got.replies[0].Hello.Address, "b")
	must.Equal(t, len(got.replies[0].Hello.Nodes.Addresses), 3)
	c.addNode("d")
	c.RunFor(time.Second)
	must.Equal(t, h.ask(c.b, readRequest()).NodesStamp != got.replies[0].NodesStamp, true)
}

func TestDatagramsPassTheSameChecksAsAConnection(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	reader := c.newTicketHolder(pki.Identity{Role: pki.Client, Name: "reader", Read: []string{object}})
	reader.isServedBy(c.nodes...)
	elsewhere := readRequest()
	elsewhere.Object = "elsewhere"
	must.Equal(t, reader.ask(c.b, elsewhere).Status, pb.Reply_DENIED)
	must.Equal(t, reader.ask(c.b, resolveRequest(c.newID())).Status, pb.Reply_DENIED)
	for _, needsConnection := range []*pb.Request{
		{Call: &pb.Request_Ticket{Ticket: new(pb.TicketCall)}}, // Otherwise a ticket could renew itself for ever.
		{Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}},
		{Call: &pb.Request_List{List: &pb.List{Prefix: []byte(object), Last: math.MaxUint64}}},
	} {
		must.Equal(t, reader.ask(c.b, needsConnection).Status, pb.Reply_INVALID)
	}
	_, reply := c.askForTicket(adminID, c.a)
	must.Equal(t, reply.Status, pb.Reply_DENIED)

	must.Get(c.officer().revoke("reader").wait())
	c.RunFor(time.Second)
	for _, s := range c.nodes {
		must.Equal(t, reader.ask(s, readRequest()).Status, pb.Reply_DENIED)
	}
}

func TestATicketEndsWithItsCertificate(t *testing.T) {
	c := newCluster(t)
	who := applianceID
	who.Expires = machine.Epoch.Add(c.Now() + 5*time.Second)
	h, reply := c.askForTicket(who, c.a)
	must.Equal(t, reply.Ticket.LifetimeMs <= 5000, true)
	h.isServedBy(c.b)
	c.RunFor(5 * time.Second)
	must.Equal(t, h.ask(c.b, readRequest()).NeedsTicket, true)
}

func TestStatusNamesTheFirstCertificateToExpireAmongTicketHolders(t *testing.T) {
	c := newCluster(t)
	call := func(name string, days int) string {
		c.newTicketHolder(pki.Identity{Role: pki.Client, Name: name, Read: []string{object}, Expires: machine.Epoch.AddDate(0, 0, days)}).isServedBy(c.b)
		return c.b.status().Identity.Client
	}
	must.Equal(t, call("later", 20), "later")
	must.Equal(t, call("sooner", 10), "sooner")
	must.Equal(t, call("later", 20), "sooner")
	call("sooner", 400) // It has been renewed.
	must.Equal(t, call("later", 20), "later")
}

func TestNoBackupHasATicketKey(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.newTicketHolder(applianceID)
	keys := c.send(c.b.identity, c.a, control.Request(new(pb.ControlCall))).wait().Control.TicketKeys
	must.Equal(t, len(keys), 1)
	d := c.newDesk()
	manifest := must.Get(d.backUp(false).MarshalVT())
	must.Equal(t, bytes.Contains(manifest, keys[0].Wrapped), false)
	must.Equal(t, len(d.disk.Names()) > 0, true)
	for _, name := range d.disk.Names() {
		must.Equal(t, bytes.Contains(d.disk.Durable(name), keys[0].Wrapped), false)
	}
}

func TestANodeTakesADatagramOnlyOnce(t *testing.T) {
	c := newCluster(t)
	h := c.newTicketHolder(applianceID)
	recorded := h.seal(1, readRequest(), 2*datagram.MaxSize)
	must.Equal(t, len(h.send(c.b, recorded).replies[0].Proofs), 1)
	h.source = netip.MustParseAddrPort("192.0.2.2:2")
	for end := c.Now() + 3*datagram.Window; c.Now() < end; c.RunFor(2 * time.Second) {
		if got := h.send(c.b, recorded); slices.ContainsFunc(got.replies, func(r *pb.Reply) bool { return r.WrongDateMs == 0 }) || got.bytes > 100 {
			t.Fatalf("a replay gets %+v", got)
		}
	}

	recorded = h.seal(2, readRequest(), datagram.MaxSize)
	must.Equal(t, len(h.send(c.b, recorded).replies[0].Proofs), 1)
	c.b.restart()
	c.RunFor(3 * time.Second)
	must.Equal(t, h.send(c.b, recorded).replies[0].WrongDateMs != 0, true)
}

func TestAClientWithAWrongClockIsToldADateThatWorks(t *testing.T) {
	c := newCluster(t)
	h := c.newTicketHolder(applianceID)
	for _, h.ahead = range []time.Duration{-24 * time.Hour, datagram.Window + 2*time.Second} {
		reply := h.ask(c.b, readRequest())
		must.Equal(t, reply.Status == pb.Reply_BUSY && len(reply.Proofs) == 0, true)
		h.ahead = time.UnixMilli(reply.WrongDateMs).Sub(machine.Epoch.Add(c.Now()))
		h.isServedBy(c.b)
	}
}

func TestNoAddressGetsOverThreeTimesWhatHasComeFromIt(t *testing.T) {
	c := newCluster(t)
	h, k := c.newTicketHolder(applianceID), c.newClient()
	read := readRequest()
	read.GetRead().Limit, read.GetRead().Contents = 1, true
	for _, size := range []int{1000, 3000, 6000} {
		fits := size < datagram.MaxParts*datagram.MaxSize
		must.Get(k.put(string(bytes.Repeat([]byte("x"), size))).wait())
		bare := h.seal(1, read, 0)
		got := h.send(c.b, bare)
		needed := int(got.replies[0].NeedsSize)
		must.Equal(t, got.bytes <= datagram.Amplification*len(bare) && needed > len(bare), true)
		if must.Equal(t, needed <= datagram.MaxParts*datagram.MaxSize, fits); fits {
			padded := h.seal(2, read, needed+8) // A proof's size may vary by a few bytes.
			got = h.send(c.b, padded)
			must.Equal(t, got.bytes <= datagram.Amplification*len(padded) && len(got.replies[0].Contents) == 1, true)
		}
	}

	// A short copy from a forged address does not draw the reply that the original has paid for.
	must.Get(k.put(string(make([]byte, 1000))).wait())
	h.inject(c.b, h.seal(3, read, datagram.MaxSize))
	h.source = netip.MustParseAddrPort("192.0.2.2:2")
	short := h.seal(3, read, 0)
	got := h.send(c.b, short)
	must.Equal(t, len(got.replies) == 2 && got.replies[0].UnderWay && got.replies[1].NeedsSize > 0, true)
	must.Equal(t, got.bytes <= datagram.Amplification*len(short), true)
}

func TestWhatIsNotAuthenticGetsNothingButTheShortRefusal(t *testing.T) {
	c := newCluster(t)
	h := c.newTicketHolder(applianceID)
	good := h.seal(1, readRequest(), 0)
	const keysID = 3 // It starts here, and has four bytes.
	got := h.listen(func() {
		for i := range good {
			if bad := slices.Clone(good); i < keysID || i >= keysID+4 {
				bad[i] ^= 1
				h.inject(c.b, bad)
			}
			h.inject(c.b, good[:i])
		}
	})
	must.Equal(t, got.bytes, 0)
	h.isServedBy(c.b)
}

func TestCopiesOfACallThatIsUnderWayAreDropped(t *testing.T) {
	c := newCluster(t)
	h := c.newTicketHolder(applianceID)
	c.setSyncTime(moment / 2)
	resolve := resolveRequest(c.newID())
	got := h.listen(func() {
		for range 5 {
			h.inject(c.b, h.seal(1, resolve, datagram.MaxSize))
			c.RunFor(time.Millisecond)
		}
	})
	must.Equal(t, len(got.replies), 5)
	for i, reply := range got.replies { // The call is served once, and each copy hears only that it is under way.
		must.Equal(t, reply.UnderWay, i < 4)
	}
	must.Equal(t, len(h.send(c.b, h.seal(1, resolve, datagram.MaxSize)).replies), 1) // The first reply may have been lost.
}

func TestTicketKeysAreDroppedWheneverOneMayHaveGotOut(t *testing.T) {
	for name, event := range map[string]func(*cluster){
		"an emergency rotation": func(c *cluster) { c.rotate(true) },
		"a new root key": func(c *cluster) {
			c.giveRoots(c.nodes, oldRoot, newRoot)
			must.Do(c.useRoot(newRoot))
		},
		"a node's removal": func(c *cluster) {
			d := c.addNode("d")
			must.Equal(t, c.removes(d), true)
			c.nodes = c.nodes[:3]
		},
		"a restore": func(c *cluster) {
			d := c.newDesk()
			c.switchTo(c.writeFolders(d, d.backUp(false)))
			c.RunFor(3 * patience)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 1)
			h := c.newTicketHolder(applianceID)
			c.rotate(false)
			h.isServedBy(c.nodes...)
			event(c)
			c.RunFor(time.Second)
			h.isRefusedByAll()
		})
	}
}

func TestTicketsOutlastTheRemovalOfANodeWhoseFolderIsDestroyed(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	d := c.addNode("d")
	h := c.newTicketHolder(applianceID)
	c.nodes = c.nodes[:3]
	h.isServedBy(c.nodes...)
	c.change(&pb.MapChange{RemoveNode: d.Name, RemovedFolder: &pb.RemovedFolder{Destroyed: true}})
	must.Equal(t, c.eventually(func() bool { return c.change(new(pb.MapChange)).Removed(d.Name) }), true)
	c.RunFor(time.Second)
	h.isServedBy(c.nodes...)
}

func TestANodeWithAnOldMapServesNoTicketOfADroppedKey(t *testing.T) {
	c := newCluster(t, withGateway)
	c.fill(1, 1)
	h, e := c.newTicketHolder(applianceID), c.nodes[4]
	h.isServedBy(e)
	release := c.keepMapsFrom(e)
	c.Sever(e.Machine)
	c.rotate(true)
	c.RunFor(patience)
	reply := h.ask(e, readRequest())
	must.Equal(t, reply.Status == pb.Reply_BUSY && len(reply.Proofs) == 0, true)

	// The node now hears of the map, but can't fetch the keys again.
	c.nodes[3].kill()
	release()
	c.RunFor(patience)
	must.Equal(t, h.ask(e, readRequest()).NeedsTicket, true)
}

func TestANodeWithoutUDPGivesNoTicketsAndServesConnections(t *testing.T) {
	c := newCluster(t)
	c.a.NoUDP = true
	c.a.restart()
	c.awaitLeader(c.nodes...)
	h, reply := c.askForTicket(applianceID, c.a)
	must.Equal(t, h == nil && reply.Status == pb.Reply_OK && reply.RetryAfterMs > 0, true)
	must.Equal(t, len(c.send(applianceID, c.a, readRequest()).wait().Proofs), 1)
}
