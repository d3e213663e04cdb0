package faults

import (
	"testing"

	"github.com/ledgerlock/ledgerlock"
)

func TestAWrongRolloutOrRevertIsCaught(t *testing.T) {
	first, second, back := version{ledgerlock.ID{1}, "one,x"}, version{ledgerlock.ID{2}, "two,x"}, version{ledgerlock.ID{3}, "one,x"}
	commands := map[ledgerlock.ID]rolloutRecord{first.id: {text: "one"}, second.id: {text: "two"}, back.id: {reverts: second.id}}
	for _, honest := range [][]version{{first}, {first, second, back}} {
		if err := checkRollouts("x", honest, commands); err != nil {
			t.Error(err)
		}
	}
	for name, chain := range map[string][]version{
		"a change that is applied twice":    {first, second, back, first},
		"a commit after the abort":          {first, second},
		"another object's contents":         {{first.id, "one,y"}},
		"a revert to other contents":        {first, second, {back.id, "two,x"}},
		"a revert of another version":       {second, first, {back.id, "two,x"}},
		"a version that nobody has planned": {first, {ledgerlock.ID{4}, "one,x"}},
	} {
		if checkRollouts("x", chain, commands) == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}

func TestAWrongRunOfAHookIsCaught(t *testing.T) {
	one, two, bad := hookRun{1, "one"}, hookRun{2, "two"}, hookRun{3, failsOn + "a"}
	chain := []version{{contents: one.contents}, {contents: two.contents}, {contents: bad.contents}}
	if err := checkHooks("a", []hookRun{one, two, bad, bad, bad, two}, chain); err != nil {
		t.Error(err)
	}
	for name, runs := range map[string][]hookRun{
		"a run on a technician's edit":  {one, {1, techniciansEdit}},
		"a run on no committed version": {one, {4, "one"}},
		"going back with no failure":    {one, two, one},
		"going back too far":            {one, two, bad, one},
	} {
		if checkHooks("a", runs, chain) == nil {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
