package issuer

import (
	"crypto"
	"crypto/x509"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Anyone can be an applicant. So its connection reaches no event loop, carries one small request, and soon ends.

const (
	// maxApplication holds two of the largest certificates.
	maxApplication = 72 << 10
	// patience is how long an applicant may take to send its request, and again to take the reply.
	patience = 15 * time.Second
)

// Serve answers an applicant, and closes its stream.
func (s *Service) Serve(stream transport.Stream) {
	own := s.Credentials.Current()
	conn := transport.NewConn(s.Runtime, stream, new(pb.Hello))
	conn.Send(&pb.Reply{Ca: own.CA.Certificate.Raw})
	defer s.Conns.Add(conn, nil)()
	application := new(pb.Application)
	stop := s.closeAfter(conn, patience)
	hello, err := conn.ReceiveHello()
	received := err == nil && hello.Purpose == pb.Hello_APPLY && conn.Receive(application, maxApplication) == nil
	if stop(); !received {
		return
	}
	conn.Send(s.apply(own, stream.Peer().ApplicantKey, application))
	defer s.closeAfter(conn, patience)()
	_ = conn.Drain(s.Ctx, 0) // An applicant that gets no reply asks again.
}

// closeAfter is unlike transport.Watch in that a trickle of bytes gains no time.
func (s *Service) closeAfter(conn *transport.Conn, limit time.Duration) (stop func()) {
	stopped := s.Runtime.NewSignal()
	s.Runtime.Go(func() {
		if !stopped.Wait(s.Ctx, limit) {
			conn.Close()
		}
	})
	return stopped.Notify
}

// apply decides an application that has come to this node while it had some credentials.
func (s *Service) apply(own *pki.Credentials, public crypto.PublicKey, a *pb.Application) *pb.Reply {
	rule, refusal := ruleFor(own, public, a)
	if refusal != nil {
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: refusal.Error()}
	}
	var d decision
	var by *facts
	err := s.ask(func(f *facts) (*pb.Certified, uint64) {
		d, refusal = rule(f)
		by = f
		return d.record, d.usesLeft
	})
	switch {
	case err != nil:
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: err.Error()}
	case by.own != own:
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "this node's certificates have just been replaced"}
	case refusal != nil:
		return &pb.Reply{Status: pb.Reply_DENIED, Detail: refusal.Error()}
	case d.replaces && !by.fenced:
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "the name's old key has been ended, and some shard has yet to enforce that"}
	case by.key == nil:
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "the online issuer has no key"}
	}
	d.id.Online = &pki.Online{Mark: by.mark}
	issued, err := pki.CertifyOnline(by.key, own.CA, d.ca, d.id, public, d.term, by.machines.Value(pb.DisownedValue))
	if err != nil {
		return &pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}
	}
	if len(a.Certificate) == 0 {
		s.joins.Add(1)
	} else {
		s.renewals.Add(1)
	}
	return &pb.Reply{Issued: issued}
}

// ruleFor checks an application's signatures, which a round has no time for, and returns the rule that decides it.
func ruleFor(own *pki.Credentials, public crypto.PublicKey, a *pb.Application) (func(*facts) (decision, error), error) {
	if len(a.Certificate) == 0 {
		if !pki.SignedJoin(a.Token, own.CA.Key(), a.Name, public, a.Signature) {
			return nil, errors.New("the token has not signed for this cluster, name and key")
		}
		return func(f *facts) (decision, error) { return f.join(a.Name, public, a.Token, a.Signature) }, register.CheckJoinedName(a.Name)
	}
	cert, err := x509.ParseCertificate(a.Certificate)
	if err != nil {
		return nil, err
	}
	if !pki.SameKey(cert.PublicKey, public) {
		return nil, errors.New("the certificate is for another key than the applicant's")
	}
	old := held{public: public, term: (&pki.Credentials{Certificate: cert}).Term()}
	old.Identity, old.ca, err = own.CheckCaller(cert)
	if err != nil {
		if old.ca = own.CA.ReplacedIssuerOf(cert); old.ca != nil { // Only the log knows whether its key may come back.
			old.Identity, err = pki.IdentityOf(cert)
		}
	}
	if later, malformed := x509.ParseCertificate(a.Refused); malformed == nil && pki.SameKey(later.PublicKey, public) {
		old.later, _ = pki.OnlineIdentity(later) // It is empty unless its signature holds.
	}
	return func(f *facts) (decision, error) { return f.renew(old) }, err
}
