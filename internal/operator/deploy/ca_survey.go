package deploy

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// CAState is how far one machine is with the admin's CA.
type CAState string

// The states of a machine.
const (
	// Silent means that it does not answer.
	Silent CAState = "silent"
	// LacksCA means that it refuses the admin, since it does not have this CA's certificate.
	LacksCA CAState = "lacks_ca"
	// ServesFormer means that it is a node that has this CA, and still serves the clients of the former one.
	ServesFormer CAState = "serves_former"
	// Settled means that it serves nobody on the word of any other CA.
	Settled CAState = "settled"
)

// CAMachine is a node or an anchor, as an admin finds it.
type CAMachine struct {
	Name  string   `json:"name"`
	Role  pki.Role `json:"role"`
	State CAState  `json:"state"`
	// FormerClients counts the names that are connected with a certificate of the former CA, and Examples has the first few.
	FormerClients int      `json:"former_clients"`
	Examples      []string `json:"examples,omitempty"`
	// Uncounted is set for a node that did not tell the status who is connected to it.
	Uncounted bool `json:"uncounted,omitempty"`

	address     string
	key, signer ed25519.PublicKey // These are nil unless it has shown them.
}

// CASurvey is the state of every machine.
type CASurvey []CAMachine

// In returns the names of the machines that are in any of some states.
func (s CASurvey) In(states ...CAState) (names []string) {
	for _, m := range s {
		if slices.Contains(states, m.State) {
			names = append(names, m.Name)
		}
	}
	return names
}

// isOf reports whether the survey has exactly the machines of a map. One may have been added since.
func (s CASurvey) isOf(m *pb.ClusterMap) bool {
	var names []string
	for _, n := range m.Nodes {
		names = append(names, n.Name)
	}
	for _, a := range m.Anchors {
		names = append(names, a.Name)
	}
	return slices.EqualFunc(s, names, func(machine CAMachine, name string) bool { return machine.Name == name })
}

func connect(admin *profile.Profile) *link.Pool { return setup.Connect(admin) }

// SurveyCA dials every machine of the cluster. It fails unless the control group confirms which those are,
// since the map of the node that answers may lack some.
func SurveyCA(ctx context.Context, admin *profile.Profile) (CASurvey, error) {
	pool := connect(admin)
	defer pool.Close()
	m, err := manage.ChangeMap(ctx, pool, new(pb.MapChange))
	if err != nil {
		return nil, fmt.Errorf("cannot get the list of machines from the control group: %w", err)
	}
	status, err := manage.ClusterStatus(ctx, pool)
	if err != nil {
		return nil, err
	}
	var survey CASurvey
	for _, n := range m.Nodes {
		told := pb.ByID(status.Nodes, n.Id).GetIdentity()
		survey = append(survey, CAMachine{
			Name: n.Name, Role: pki.Node, FormerClients: int(told.GetFormerClients()), Examples: told.GetFormerClientNames(),
			Uncounted: told == nil, address: n.Address, signer: told.GetSignerKey(),
		})
	}
	for _, a := range m.Anchors {
		survey = append(survey, CAMachine{Name: a.Name, Role: pki.Anchor, address: a.Address})
	}
	var dials errgroup.Group
	dials.SetLimit(64)
	for i := range survey {
		dials.Go(func() error {
			survey[i].probe(ctx, admin.Credentials)
			return context.Cause(ctx)
		})
	}
	return survey, dials.Wait()
}

// probe finds a machine's state and key. A machine greets or refuses only an admin that it trusts.
func (m *CAMachine) probe(ctx context.Context, admin *pki.Credentials) {
	const probeTimeout = 10 * time.Second
	m.State = Silent
	stream, err := transport.ClientTLS(admin).Dial(ctx, m.address, m.Role, probeTimeout)
	if err != nil {
		return
	}
	cert := transport.PeerCertificate(stream)
	greeting := new(pb.Hello)
	if m.Role == pki.Anchor {
		greeting.Purpose = pb.Hello_ANCHOR_ADMIN
	}
	conn := transport.NewConn(host.Real, stream, greeting)
	defer conn.Close()
	defer time.AfterFunc(probeTimeout, conn.Close).Stop()
	if stream.Peer().Name != m.Name {
		return
	}
	m.key, _ = cert.PublicKey.(ed25519.PublicKey)
	hello := new(pb.Hello) // ReceiveHello would not return one that refuses.
	err = conn.Receive(hello, transport.MaxRequest)
	switch {
	case transport.IsRefusal(err):
		m.State = LacksCA
	case err != nil: // A broken connection tells nothing.
	case m.Role == pki.Node && !admin.CA.Issued(cert):
		m.State = ServesFormer
	default:
		m.State = Settled
	}
}

// AwaitCA waits until every machine is in one of some states. It tells waiting which are not, or nil while no node serves the admin.
func AwaitCA(ctx context.Context, admin *profile.Profile, waiting func(names []string), states ...CAState) (CASurvey, error) {
	others := slices.DeleteFunc([]CAState{Silent, LacksCA, ServesFormer, Settled}, func(s CAState) bool { return slices.Contains(states, s) })
	for {
		survey, err := SurveyCA(ctx, admin)
		if err == nil && len(survey.In(others...)) == 0 {
			return survey, nil
		}
		if ctx.Err() == nil {
			waiting(survey.In(others...))
		}
		if !host.Sleep(ctx, host.Real, 250*time.Millisecond) {
			return nil, context.Cause(ctx)
		}
	}
}
