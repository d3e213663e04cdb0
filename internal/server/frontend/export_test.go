package frontend

import "github.com/ledgerlock/ledgerlock/internal/server/call"

// Overdrawn reports whether a large reply would be refused.
func (c *Conn) Overdrawn() bool { return (&received{from: &c.caller}).Unwanted() != "" }

// ConnOf returns the connection that a call came on.
func ConnOf(c *call.Call) *Conn { return c.Replier.(*received).conn }
