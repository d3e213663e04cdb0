package recoverycmd

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// restoreTokenTime is the layout of the time that starts a restore's token.
const restoreTokenTime = "after-20060102T150405Z"

// rivalsFollow parts the two halves of a token.
const rivalsFollow = "-0"

// restoreToken is how an admin confirms what a source lacks. A salvage and its combination with a backup have one time, so a digest of the parts follows.
func restoreToken(b *pb.Backup, rehearsal bool) string {
	shown := fmt.Append(nil, rehearsal)
	for _, part := range b.Parts {
		shown = fmt.Appendf(shown, " %d %d %d %x", part.Shard.Id, part.LogOf().Id, part.Log.LastIndex, part.Sha256)
	}
	digest := sha256.Sum256(shown)
	return fmt.Sprintf("%s%010d", time.UnixMilli(b.TakenMs).UTC().Format(restoreTokenTime), binary.BigEndian.Uint32(digest[:]))
}

// planToken ends the token of a restore that has found other clusters than the first, machines that it does not know,
// verdicts to leave out or to put in doubt, or a source that may not be genuine.
func planToken(p *rescue.RestorePlan) string {
	if len(p.Rivals)+len(p.Shortened)+len(p.Doubted) == 0 && p.Strangers+p.Unsigned == "" {
		return ""
	}
	shown := fmt.Append(nil, p.Rivals, p.Strangers, p.Unsigned)
	for _, s := range p.Shortened {
		shown = fmt.Append(shown, " ", s.Part, s.Earliest.Shard, s.Earliest.Index)
	}
	for _, s := range p.Doubted {
		shown = fmt.Append(shown, " doubted ", s.Part, s.Earliest.Shard, s.Earliest.Index)
	}
	digest := sha256.Sum256(shown)
	return fmt.Sprintf("%s%010d", rivalsFollow, binary.BigEndian.Uint32(digest[:]))
}

// confirmsRestore reports whether a token is that of a source. A rehearsal's confirms no real restore.
func confirmsRestore(token string, b *pb.Backup, isArchive, rehearsal bool) bool {
	if token, _, _ = strings.Cut(token, rivalsFollow); token == restoreToken(b, false) || token == restoreToken(b, rehearsal) {
		return true
	}
	// An archive goes on growing beside a rehearsal.
	shownAt, malformed := time.Parse(restoreTokenTime, token[:min(len(token), len(restoreTokenTime))])
	return rehearsal && isArchive && malformed == nil && shownAt.UnixMilli() <= b.TakenMs
}
