package ledger

import (
	"bytes"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheLogNamesAHeadOnceAndStillJudgesIt(t *testing.T) {
	s := newShard(t)
	head := s.want(s.commit(tx{id: 1, contents: "first", by: "1a", replacing: "0-"}), "v1 under key 1").Head
	forked := head
	forked.Hash[0]++

	for _, answer := range []string{"DIVERGED", "v2 under key 1"} {
		named := head
		if answer == "DIVERGED" {
			named = forked
		}
		request := s.commit(tx{id: 2, contents: "second", by: "1a"})
		request.Seen, request.GetCommit().Expected = named.Message(), named.Message()
		logged := must.Get(s.Admit(request, gate))
		must.Equal(t, bytes.Count(must.Get(logged.MarshalVT()), named.Hash[:]), 1)
		must.Do(s.apply(logged))
		must.Equal(t, s.describe(nil), answer)
	}
}
