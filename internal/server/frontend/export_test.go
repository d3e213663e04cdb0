package frontend

import "github.com/ledgerlock/ledgerlock/internal/server/call"

// Overdrawn reports whether a large reply would be refused.
func (c *Conn) Overdrawn() bool { return (&received{conn: c}).Unwanted() != "" }

// ConnOf returns the connection that a call came on.
func ConnOf(c *call.Call) *Conn { return c.Replier.(*received).conn }
