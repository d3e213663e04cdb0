package ledgerlock

import "github.com/ledgerlock/ledgerlock/internal/client/setup"

// WithoutCompression makes every write of a client [Uncompressed].
func WithoutCompression() Option { return func(s *setup.Client) { s.Uncompressed = true } }

// Uncompressed seals the contents as they are. Use it if they hold a secret beside text that an attacker can choose:
// the compressed size, which shows on the network and on disks, says whether that text resembles the secret.
// It is the same change either way, so a retry need not repeat this option.
func Uncompressed() WriteOption { return func(w *write) { w.plainForm = true } }

// compresses reports whether a write may compress its contents. A prepared request may be submitted by an earlier release,
// which would not know its own receipt by the binding.
func (w *write) compresses() bool { return !w.plainForm && !w.uncompressed && w.kind != kindPrepare }
