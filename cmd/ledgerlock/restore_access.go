package main

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
)

// describeAccess says, in a restore's plan, what the new cluster takes of the old one's access.
// It does not name the flag of `clients`, since scripts look in the plan for the restore's own.
func describeAccess(a *rescue.Access) string {
	return fmt.Sprintf("It will keep the %s that the backup and %s know of.%s Unless the old anchors prove that no change of access is missing, "+
		"it serves only admin.toml until you have checked and confirmed its access with `ledgerlock clients`.", plural(a.Revoked, "revocation"), profile.RegisterDir, missingAccess(a))
}

// confirmationNeeded tells the admin of a cluster whose access could not be proven current what to do.
func confirmationNeeded(a *rescue.Access) string {
	return "the new cluster's access is not proven current, so it serves only admin.toml." + missingAccess(a) +
		" Once it runs, check `ledgerlock clients`, repeat what is missing, and confirm it with the number that this shows"
}

func missingAccess(a *rescue.Access) string {
	if have := a.State.GetNumber(); a.Latest > have {
		return fmt.Sprintf(" MISSING: %s of access, after change %d.", plural(int(a.Latest-have), "change"), have)
	}
	return ""
}
