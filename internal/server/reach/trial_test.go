package reach_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/reach"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// answerPings is a node that stalls for good once it has answered so many pings.
func answerPings(p *machine.Process, answers int) {
	_ = p.Listen("b").Serve(func(stream transport.Stream) {
		conn := transport.NewConn(p, stream, new(pb.Hello))
		for _, err := conn.ReceiveHello(); err == nil; {
			request := new(pb.Request)
			if err = conn.Receive(request, transport.MaxFrame); err == nil && answers > 0 {
				answers--
				reply := &pb.Reply{Tag: request.Tag}
				if request.GetPing().WantsPadding {
					reply.Padding = make([]byte, pb.PingPadding)
				}
				conn.Send(reply)
			}
		}
	})
}

func TestTheMTUIsBlamedOnlyWhileSmallPacketsGetThrough(t *testing.T) {
	for name, test := range map[string]struct {
		answers             int
		lostThere, lostBack bool
		want                string
	}{
		"a stall before the large answer":  {answers: 1, want: "may be overloaded"},
		"a stall before the large request": {answers: 2, want: "may be overloaded"},
		"a large answer is lost":           {answers: 9, lostBack: true, want: "on the way back: check the path's MTU"},
		"a large request is lost":          {answers: 9, lostThere: true, want: "on the way there: check the path's MTU"},
	} {
		t.Run(name, func(t *testing.T) {
			m := &pb.ClusterMap{Settings: control.DefaultSettings(), Nodes: []*pb.NodeInfo{{Id: 1, Name: "a"}, {Id: 2, Name: "b", Address: "b"}}}
			world := machine.NewWorld(t, 1)
			a, b := world.NewMachine("a"), world.NewMachine("b")
			if test.lostThere {
				world.DropLarge(a, b, 4000)
			} else if test.lostBack {
				world.DropLarge(b, a, 4000)
			}
			b.Start(pki.Identity{Role: pki.Node, Name: "b"}, func(p *machine.Process) { answerPings(p, test.answers) })
			var report *pb.LinkReport
			a.Do(pki.Identity{Role: pki.Node, Name: "a"}, time.Minute, func(p *machine.Process) {
				env := nodeenv.New(1, m, p, p, slog.New(slog.DiscardHandler))
				defer env.Stop(nil)
				report = reach.New(env).TestAll()
			})
			must.Equal(t, len(report.GetBroken()), 1)
			if problem := report.Broken[0].Problem; !strings.HasSuffix(problem, test.want) {
				t.Errorf("the problem is %q, want %q", problem, test.want)
			}
		})
	}
}

func TestOnlyALinkThatIsNotKnownToBeBrokenGetsStretchedTimeoutsForItsTest(t *testing.T) {
	m := &pb.ClusterMap{Settings: control.DefaultSettings(), Nodes: []*pb.NodeInfo{{Id: 1, Name: "a"}, {Id: 2, Name: "b", Address: "b"}}}
	world := machine.NewWorld(t, 1)
	a, b := world.NewMachine("a"), world.NewMachine("b")
	world.DropLarge(a, b, 4000)
	b.Start(pki.Identity{Role: pki.Node, Name: "b"}, func(p *machine.Process) { answerPings(p, 9) })
	a.Do(pki.Identity{Role: pki.Node, Name: "a"}, time.Minute, func(p *machine.Process) {
		env := nodeenv.New(1, m, p, p, slog.New(slog.DiscardHandler))
		defer env.Stop(nil)
		env.LongestTurn = func() time.Duration { return time.Minute }
		p.Go(env.MeasureLoad)
		env.Sleep(env.Election)
		links := reach.New(env)
		for _, isKnown := range []bool{false, true} {
			began := p.Elapsed()
			broken := links.TestAll().GetBroken()
			if len(broken) != 1 || !strings.HasSuffix(broken[0].Problem, "check the path's MTU") {
				t.Errorf("the broken links are %v", broken)
			}
			if took := p.Elapsed() - began; took <= (reach.TestTimeouts+1)*env.Election != isKnown {
				t.Errorf("the test took %v, and it is %t that the link was known to be broken", took, isKnown)
			}
		}
	})
}
