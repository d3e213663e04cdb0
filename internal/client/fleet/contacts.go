package fleet

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Whether an agent is in touch with the cluster. That may also be Unknown.
const (
	Online State = "online"
	Off    State = "off"
)

// inquiries is how many calls about agents a node takes from one name at a time.
const inquiries = 2

// Contact is what the nodes know of one agent. It has no proof.
type Contact struct {
	// Presence is Online, Off or Unknown.
	Presence State `json:"contact"`
	// LastContact is when a node last heard from the agent, by this machine's clock. It is zero if that is not known.
	LastContact time.Time `json:"last_contact,omitzero"`
	// Detail says why the presence or the last contact is not known.
	Detail string `json:"contact_detail,omitzero"`
	// Name is that of the agent's certificate, and Address is where its last contact came from.
	Name    string `json:"name,omitzero"`
	Address string `json:"address,omitzero"`
	// Clones has two places in which the agent, or its name, runs at once. It is otherwise empty.
	Clones []Place `json:"clones,omitzero"`

	heard time.Duration       // The last contact was no earlier than this time of the runtime.
	stamp uint32              // This changes with each contact, and whenever a node may have forgotten one. It is 0 if that can't be told.
	found pb.Contact_Presence // This tells the kinds of Unknown apart.
	// sharesReport means that the clones keep one report, so each may replace what the other says.
	sharesReport bool
	// owesReport means that the agent has news that it has failed to commit.
	owesReport bool
	// watchedReport is the version of its report that the agent has found to lack nothing.
	watchedReport shortHash
	// owesEarlier means that the agent is silent in an earlier rollout, so that no wave excuses it.
	owesEarlier bool
	// otherNames are those under which the agent is online too.
	otherNames []string
	// level is that of the agent's build at its last contact, or 0.
	level uint32
}

// Place is where one of a name's connections comes from.
type Place struct {
	Address string `json:"address"`
	// Machine changes at each boot, and Process at each start of the program.
	Machine string `json:"machine"`
	Process string `json:"process"`
}

// inquiry asks about many agents. A node that does not answer holds it up only once.
type inquiry struct {
	Fleet
	mu         sync.Mutex
	unanswered []uint32
}

// contacts returns what the nodes know of the agents with these markers, in order.
func (q *inquiry) contacts(ctx context.Context, markers []string) ([]Contact, error) {
	var calls []*pb.ContactsCall
	var parts [][]Contact
	contacts := make([]Contact, len(markers))
	for start := 0; start < len(markers); {
		call := new(pb.ContactsCall)
		end := start + call.Fill(markers[start:])
		calls, parts, start = append(calls, call), append(parts, contacts[start:end]), end
	}
	return contacts, q.sweep(inquiries, nil).run(ctx, len(calls), func(ctx context.Context, i int) error { return q.fill(ctx, calls[i], parts[i]) })
}

func (q *inquiry) fill(ctx context.Context, call *pb.ContactsCall, contacts []Contact) error {
	q.mu.Lock()
	call.Skip = q.unanswered
	q.mu.Unlock()
	asked := q.Runtime.Elapsed()
	answer, err := q.Client.Contacts(ctx, call)
	if err == nil && len(answer.GetAgents()) != len(contacts) {
		err = fmt.Errorf("%w: the answer is not about the agents that the call named", transport.ErrProtocol)
	}
	if err != nil {
		return fmt.Errorf("asking the nodes about the agents: %w", err)
	}
	now := q.Runtime.Now()
	for i, c := range answer.Agents {
		contacts[i] = contactOf(c, asked, now)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(answer.Unanswered) > len(q.unanswered) {
		q.unanswered = answer.Unanswered[:min(len(answer.Unanswered), pb.MaxSkippedNodes)]
	}
	return nil
}

func contactOf(m *pb.Contact, asked time.Duration, now time.Time) Contact {
	c := Contact{Presence: Unknown, Detail: m.Detail, Name: m.Last.GetName(), Address: m.Last.GetAddress(), found: m.Presence, level: m.Last.GetLevel()}
	c.stamp, c.sharesReport, c.owesReport = cmp.Or(m.Last.GetStamp(), m.RecordsStamp), m.SharesReport, m.Last.GetOwesReport()
	c.otherNames = m.OtherNames
	binary.BigEndian.PutUint64(c.watchedReport[:], m.Last.GetWatchedReport())
	switch m.Presence {
	case pb.Contact_ONLINE:
		c.Presence = Online
	case pb.Contact_OFF:
		c.Presence = Off
	default:
	}
	if m.Last != nil {
		ago := time.Duration(m.Last.HeardAgoMs) * time.Millisecond
		c.LastContact, c.heard = now.Add(-ago).UTC().Truncate(time.Second), asked-ago
	}
	for _, s := range m.Clones {
		c.Clones = append(c.Clones, Place{s.Address, fmt.Sprintf("%016x", s.Place.GetMachine()), fmt.Sprintf("%016x", s.Place.GetProcess())})
	}
	return c
}
