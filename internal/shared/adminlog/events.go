// Package adminlog reads the access log as a list of what was done to the cluster, by whom, and when.
package adminlog

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Event is one thing that was done to the cluster.
type Event struct {
	// Number is that of the change in the log. One change may have many events, such as one for each name that it enrolls.
	Number uint64    `json:"number"`
	Time   time.Time `json:"time"`
	// Author is the name of an admin or of a node. It is empty if the cluster acted by itself, or if the event is CarriedOver.
	Author string `json:"author,omitempty"`
	// Action is a word such as "enrolled" or "set_quota". Subject is what it was done to, such as a name or a shard.
	Action  string            `json:"action"`
	Subject string            `json:"subject,omitempty"`
	Details map[string]string `json:"details,omitempty"`
	// Reported means that it happened outside the control group, which has only the author's word for it.
	Reported bool `json:"reported,omitempty"`
	// CarriedOver means that it was done before the cluster had this log. Time is then that of the upgrade.
	CarriedOver bool `json:"carried_over,omitempty"`
}

// Reader turns a log's changes into events. It must be given all of them, in order. The zero value is ready.
//
// The control group appends entries for the register without reading the log, so a call that is sent twice is there twice.
// Such entries only grow, and a copy changes nothing. The reader leaves it out.
type Reader struct {
	seen    map[[16]byte]bool
	revoked map[string]uint64 // This has the names that are shut out, each with the number of its revocation.
	cas     map[string]bool

	change *pb.AccessChange
	events []Event
}

// Events returns those of the next change.
func (r *Reader) Events(change *pb.AccessChange) []Event {
	if r.seen == nil {
		r.seen, r.revoked, r.cas = map[[16]byte]bool{}, map[string]uint64{}, map[string]bool{}
	}
	if r.change, r.events = change, nil; r.isCopy() {
		return nil
	}
	message := change.ProtoReflect()
	for i, fields := 0, message.Descriptor().Fields(); i < fields.Len(); i++ {
		name := string(fields.Get(i).Name())
		switch describe, known := descriptions[name]; {
		case !message.Has(fields.Get(i)):
		case !known:
			r.add("changed_access", name)
		case describe != nil:
			describe(r, change)
		}
	}
	if len(message.GetUnknown()) > 0 {
		r.add("changed_access", "something that only a later release can show")
	}
	return r.events
}

// isCopy reports whether the change repeats an earlier one. Labels never do, and nor do the fields that the control group finds by comparing states.
func (r *Reader) isCopy() bool {
	c := r.change.CloneVT()
	if c.Event != pb.AccessChange_NONE || c.Quotas != nil || c.Retentions != nil || c.RootKey != "" || c.Acts != nil || c.Labels != nil {
		return false
	}
	c.Number, c.Previous, c.TimeMs = 0, nil, 0
	encoded, _ := c.MarshalVT() // The message has no field that can fail to encode.
	sum := sha256.Sum256(encoded)
	seen := r.seen[[16]byte(sum[:])]
	r.seen[[16]byte(sum[:])] = true
	return seen
}

// add takes the details as pairs of a name and a value.
func (r *Reader) add(action, subject string, details ...string) {
	c := r.change
	e := Event{Number: c.Number, Time: time.UnixMilli(c.TimeMs).UTC(), Author: c.Author, Action: action, Subject: subject}
	if c.Event == pb.AccessChange_UPGRADE {
		e.Author, e.CarriedOver = "", true
	}
	if len(details) > 0 {
		e.Details = make(map[string]string, len(details)/2)
	}
	for pair := range slices.Chunk(details, 2) {
		e.Details[pair[0]] = pair[1]
	}
	r.events = append(r.events, e)
}

// descriptions is by the names of a change's fields. Those with nil make no event of their own.
var descriptions = map[string]func(*Reader, *pb.AccessChange){
	"number": nil, "previous": nil, "time_ms": nil, "author": nil,
	"machines":       nil, // The acts say how they have changed.
	"event":          (*Reader).describeEvent,
	"enrolments":     (*Reader).describeEnrolments,
	"revocations":    (*Reader).describeRevocations,
	"quotas":         (*Reader).describeQuotas,
	"former_clients": (*Reader).describeFormerClients,
	"certified":      (*Reader).describeCertified,
	"acts":           func(r *Reader, c *pb.AccessChange) { r.addActs(c.Acts, false) },
	"reported_acts":  func(r *Reader, c *pb.AccessChange) { r.addActs(c.ReportedActs, true) },
	"connected":      (*Reader).describeConnected,
	"connected_ca":   nil,
	"labels":         (*Reader).describeLabels,
	"token_names":    nil, // The token says how many they are.
	"revoked_tokens": func(r *Reader, c *pb.AccessChange) { r.addEach("revoked_token", c.RevokedTokens) },
	"issuer":         func(r *Reader, c *pb.AccessChange) { r.add("made_issuer", pki.KeyID(c.Issuer)) },
	"grace":          func(r *Reader, c *pb.AccessChange) { r.add("set_grace", "", "grace", span(c.Grace.Ms)) },
	"renewers": func(r *Reader, c *pb.AccessChange) {
		r.add("allowed_renewal", "", "names", fmt.Sprintf("%q", c.Renewers.Patterns))
	},
	"retired_issuers": func(r *Reader, c *pb.AccessChange) {
		for _, key := range c.RetiredIssuers {
			r.add("retired_issuer", pki.KeyID(key))
		}
	},
	"token": (*Reader).describeToken,
	"retentions": func(r *Reader, c *pb.AccessChange) {
		if !restores(c) {
			r.add("set_retention", "", retentions(c)...)
		}
	},
	"root_key": func(r *Reader, c *pb.AccessChange) {
		if !restores(c) {
			r.add("rotated_root_key", c.RootKey)
		}
	},
}

func restores(c *pb.AccessChange) bool {
	return c.Event == pb.AccessChange_RESTORE || c.Event == pb.AccessChange_UNPROVEN_RESTORE
}

func (r *Reader) describeEvent(c *pb.AccessChange) {
	if restores(c) {
		r.add("restored", "", append(retentions(c), "root_key", c.RootKey, "access_proven", fmt.Sprint(c.Event == pb.AccessChange_RESTORE))...)
	} else if c.Event == pb.AccessChange_CONFIRMATION {
		r.add("confirmed_access", "")
	}
}

func (r *Reader) describeEnrolments(c *pb.AccessChange) {
	for _, terms := range c.Enrolments {
		expires := date(time.Unix(terms.Expires, 0))
		for _, name := range terms.Names {
			r.noteEnrolment(name, terms)
			r.add("enrolled", name, "rights", register.IdentityIn(terms, name).Rights(), "expires", expires)
		}
	}
}

func (r *Reader) noteEnrolment(name string, terms *pb.Enrolment) {
	if r.revoked[name] <= terms.GetEnrolled() {
		delete(r.revoked, name)
	}
}

// describeRevocations leaves out a name that is shut out already, as it is when the command is run again after a time-out.
func (r *Reader) describeRevocations(c *pb.AccessChange) {
	for _, revocation := range c.Revocations {
		for _, name := range revocation.Names {
			if r.revoked[name] == 0 {
				r.add("revoked", name)
			}
			// A change with enrolments too carries whole entries of the register, whose names may have been readmitted.
			if !revocation.Unsure && len(c.Enrolments) == 0 {
				r.revoked[name] = max(r.revoked[name], revocation.Number)
			}
		}
	}
}

func (r *Reader) describeConnected(c *pb.AccessChange) {
	if len(c.ConnectedCa) == 0 {
		r.addEach("saw_unregistered", c.Connected)
	}
}

func (r *Reader) describeCertified(c *pb.AccessChange) {
	for _, certified := range c.Certified {
		for _, name := range certified.Terms.GetNames() {
			r.noteEnrolment(name, certified.Terms)
			if rights := register.IdentityIn(certified.Terms, name).Rights(); certified.Joins {
				r.add("joined", name, "rights", rights, "token", certified.Token)
			} else if !certified.InTransit { // Another record follows once the client has the certificate.
				r.add("renewed", name, "rights", rights)
			}
		}
	}
}

func (r *Reader) describeToken(c *pb.AccessChange) {
	t := c.Token
	details := []string{"rights", register.IdentityIn(t.Rights, "{name}").Rights(), "uses", fmt.Sprint(t.Uses), "expires", date(time.UnixMilli(t.ExpiresMs))}
	switch {
	case t.Replaces != 0:
		details = append(details, "replaces", t.Name)
	case t.Name != "":
		details = append(details, "name", t.Name)
	case t.Listed != 0:
		details = append(details, "listed_names", fmt.Sprint(t.Listed))
	}
	if t.Labels != "" {
		details = append(details, "labels", t.Labels)
	}
	r.add("made_token", pki.KeyID(t.Key), details...)
}

func (r *Reader) describeLabels(c *pb.AccessChange) {
	for _, l := range c.Labels {
		var details []string
		if l.Set != "" {
			details = append(details, "set", l.Set)
		}
		if len(l.Remove) > 0 {
			details = append(details, "removed", strings.Join(l.Remove, ","))
		}
		for _, name := range l.Names {
			r.add("labelled", name, details...)
		}
	}
}

func (r *Reader) describeQuotas(c *pb.AccessChange) {
	limit := func(bytes int64) string {
		if text, special := map[int64]string{0: "default", pb.NoLimit: "none"}[bytes]; special {
			return text
		}
		return fmt.Sprint(bytes)
	}
	for _, v := range c.Quotas {
		name := strings.TrimPrefix(v.Name, pb.QuotaPrefix)
		q := (&pb.ClusterMap{Values: []*pb.Value{v}}).Quotas()[name]
		r.add("set_quota", name, "live_bytes", limit(q.Live), "growth_bytes", limit(q.Growth))
	}
}

// describeFormerClients takes the end of a CA's first list of its predecessor's clients for its making.
func (r *Reader) describeFormerClients(c *pb.AccessChange) {
	list := c.FormerClients
	switch id := pki.KeyID(list.Ca); {
	case !list.Last || !pki.SignedClientList(list.Ca, list.Keys, list.Last, list.Signature):
	case r.cas[id]:
		r.add("listed_former_clients", id)
	default:
		r.cas[id] = true
		r.add("rotated_ca", id)
	}
}

func (r *Reader) addEach(action string, subjects []string) {
	for _, subject := range subjects {
		r.add(action, subject)
	}
}

func (r *Reader) addActs(acts []*pb.Act, reported bool) {
	for _, act := range acts {
		var details []string
		for _, v := range act.Details {
			details = append(details, v.Name, string(v.Data))
		}
		r.add(act.Kind, act.Subject, details...)
		r.events[len(r.events)-1].Reported = reported
	}
}

// DetailNames returns the names of the details, in order.
func (e Event) DetailNames() []string { return slices.Sorted(maps.Keys(e.Details)) }

func retentions(c *pb.AccessChange) []string {
	kept := func(millis int64) string {
		if millis == 0 {
			return "forever"
		}
		return span(millis)
	}
	return []string{"contents", kept(c.Retentions.GetContentsMs()), "history", kept(c.Retentions.GetHistoryMs())}
}

func span(millis int64) string {
	const day = 24 * time.Hour
	d := time.Duration(millis) * time.Millisecond
	if d > 0 && d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

func date(t time.Time) string { return t.UTC().Format(time.RFC3339) }
