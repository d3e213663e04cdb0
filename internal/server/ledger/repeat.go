package ledger

import (
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrNotARepeat means that a commit would need a new record. It is never a verdict.
var ErrNotARepeat = errors.New("the commit has no answer yet")

// AdmitRepeat is Admit for a commit, on a shard that takes no new ones. It admits one that will be answered
// without a new record, and leaves out its contents and its keys, so that it can't commit whatever happens meanwhile.
func (l *Ledger) AdmitRepeat(request *pb.Request, env *AdmitEnv) (*pb.Request, error) {
	t, s := request.GetCommit(), l.state.Load()
	id, err := proof.IDOf(t.Id)
	if err != nil {
		return nil, err
	}
	// Trouble with the store is for Apply to find, and so is a shard that serves nothing.
	record, err := l.store.ByID(request.Object, id)
	status, _ := s.refuses(s.disowns(request))
	refusedAgain := record.Kind != 0 && (t.Attempt <= record.Attempt || !record.Concerns(proof.HashOf(t.Digest), proof.HashOf(t.Change)))
	if err == nil && status == pb.Reply_OK && !record.IsVerdict() && !refusedAgain && !(decision{shard: s, Result: new(Result)}).tooOld(id) {
		return nil, ErrNotARepeat
	}
	logged, err := l.Admit(request, env)
	if err != nil {
		return nil, err
	}
	admitted := logged.GetCommit()
	dropContents(admitted)
	for i, w := range admitted.Wraps {
		admitted.Wraps[i] = &pb.Wrap{Generation: w.Generation}
	}
	return logged, nil
}
