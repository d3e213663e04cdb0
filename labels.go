package ledgerlock

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

type (
	// LabelDirectory has names with their labels. Its method Of looks one up, All yields them in order, and IsRevoked tells the revoked.
	LabelDirectory = label.Directory
	// LabelSet is a name's labels, written as "ring=1,site=ber". It has the methods Get and Map.
	LabelSet = label.Set
)

// ErrNoMatch means that a selector has chosen nothing.
var ErrNoMatch = label.ErrNoMatch

// Labels returns the names that the register knows or that have labels, as of the call or later. It needs the control group,
// and the profile of an admin, of an operator, or of a name that may plan rollouts.
func (c *Client) Labels(ctx context.Context) (*LabelDirectory, error) {
	return manage.Labels(ctx, c.pool, "", nil)
}

// RefreshLabels is Labels for a caller that has an earlier result, or nil. If that is still right, it is returned, and the call is cheap.
func (c *Client) RefreshLabels(ctx context.Context, last *LabelDirectory) (*LabelDirectory, error) {
	return manage.RefreshLabels(ctx, c.pool, "", last, nil)
}
