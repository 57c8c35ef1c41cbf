package intake

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// renewalGrace is for a job of renewal that starts with the machine, after a long time off.
	renewalGrace = time.Minute
	// longestNotice keeps a private certificate of ten years from failing checks for one.
	longestNotice = 30 * 24 * time.Hour
)

// A Certificate says when clients will stop accepting the one in force.
type Certificate struct {
	// Ends is 0 for a door with no TLS.
	Ends chain.Time
	// Overdue says that it has ended, or is in the last tenth of its life. Jobs of renewal act well before that.
	Overdue bool
}

// Certificate describes the one that the door serves now.
func (d Door) Certificate() Certificate {
	secure, ok := d.Secure.(tlsListener)
	if !ok {
		return Certificate{}
	}
	return ending(secure.current.Load(), secure.opened, time.Now())
}

// ending goes by the leaf's issuer if that ends first, and no further, as checkDates does.
func ending(pair *tls.Certificate, opened, now time.Time) Certificate {
	byEnd := func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }
	first := pair.Leaf
	if issuers := issuersOf(pair); len(issuers) > 0 {
		first = slices.MinFunc([]*x509.Certificate{first, slices.MaxFunc(issuers, byEnd)}, byEnd)
	}
	left, life := first.NotAfter.Sub(now), pair.Leaf.NotAfter.Sub(pair.Leaf.NotBefore)
	return Certificate{Ends: chain.TimeOf(first.NotAfter), Overdue: left <= 0 || (left < min(life/10, longestNotice) && now.Sub(opened) >= renewalGrace)}
}
