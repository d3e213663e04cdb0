package agent

import "time"

// noteRenewal tells of each of the library's tries to renew the certificate.
func (c *Config) noteRenewal(expires time.Time, err error) {
	if until := expires.UTC().Format(time.RFC3339); err == nil {
		c.Note("renewed the certificate until %s", until)
	} else {
		c.Note("%v (its expiry is %s)", err, until)
	}
}
