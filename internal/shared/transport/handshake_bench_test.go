package transport

import (
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// BenchmarkHandshake times both ends of a connection together. Run it with -cpu 1.
func BenchmarkHandshake(b *testing.B) {
	for _, remembered := range []string{"nothing", "certificates", "tickets", "both"} {
		b.Run(remembered, func(b *testing.B) {
			issuer := must.Get(pki.NewIssuer(time.Now()))
			p := &porch{tlsListener: must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)}
			defer p.Close()
			go func() { _ = p.Serve(func(s Stream) { _, _ = s.Write([]byte{1}); _ = s.Close() }) }()
			client := holder(issuer, pki.Client)
			client.Sessions = new(Sessions)
			b.ReportAllocs()
			for b.Loop() {
				must.Do(p.visit(b.Context(), client))
				if remembered == "nothing" || remembered == "certificates" {
					client.Sessions.tickets = nil
				}
				if remembered == "nothing" || remembered == "tickets" {
					client.Sessions.checked.ca, p.checked.ca = nil, nil
				}
			}
		})
	}
}
