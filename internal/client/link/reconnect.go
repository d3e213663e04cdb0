package link

import "errors"

var errReplaced = errors.New("the profile has been replaced")

// Reconnect ends the connections and drops the ticket, so that every call goes on under the profile's newest certificate.
func (p *Pool) Reconnect() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tender.dropTicket(p.rt.Elapsed())
	for _, l := range p.routes.leaders {
		if l.conn != nil {
			p.drop(l.conn, errReplaced)
		}
	}
	if p.main != nil {
		p.drop(p.main, errReplaced)
	}
}
