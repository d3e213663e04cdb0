package main

import (
	"strings"
	"testing"
)

func TestANameOverridesOnlyTheSettingsThatItGives(t *testing.T) {
	s, err := parseSystem("valkey-fleet/primaries:12/wait-first:0")
	if want := (valkeyFleet{primaries: 12, oneReply: true}); err != nil || s.front != want {
		t.Errorf("the front is %+v (%v), want %+v", s.front, err, want)
	}
}

func TestAMistakeInANameIsRefused(t *testing.T) {
	for name, want := range map[string]string{
		"redis":                  "is none of",
		"valkey/primaries":       "is not SETTING:NUMBER",
		"valkey-fleet/primary:4": `no setting "primary"`,
	} {
		if _, err := parseSystem(name); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}
