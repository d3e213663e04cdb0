package agent

import "fmt"

// runHook passes the version in the environment, so that the shell never parses an object's name.
func (a *agent) runHook(v Version) error {
	if a.Hook == "" {
		return nil
	}
	env := []string{
		"LEDGERLOCK_OBJECT=" + v.Object, "LEDGERLOCK_FILE=" + v.File, fmt.Sprint("LEDGERLOCK_VERSION=", v.Version), "LEDGERLOCK_ID=" + v.ID.String(),
	}
	return runScript(a.Hook, env, a.HookOutput, a.HookTimeout)
}
