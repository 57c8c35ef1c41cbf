// Package bars remembers which peers have lately sent a forgery, which an honest node never does. Each kind
// of message has its own list, so that a peer is ignored only in what it has forged.
package bars

import (
	"maps"
	"time"

	"harbor.example/kestrel/chain"
)

// A List holds the peers that are barred. Its zero value is empty.
type List struct{ until map[chain.Key]chain.Time }

// Add bars a peer for a span from now.
func (l *List) Add(now chain.Time, peer chain.Key, span time.Duration) {
	if l.until == nil {
		l.until = map[chain.Key]chain.Time{}
	}
	maps.DeleteFunc(l.until, func(_ chain.Key, until chain.Time) bool { return until <= now })
	l.until[peer] = now.Add(span)
}

// Has reports whether a peer is barred.
func (l *List) Has(now chain.Time, peer chain.Key) bool { return now < l.until[peer] }

// Lift ends a peer's bar.
func (l *List) Lift(peer chain.Key) { delete(l.until, peer) }

// LiftWhere ends the bars of the peers that match.
func (l *List) LiftWhere(match func(chain.Key) bool) {
	maps.DeleteFunc(l.until, func(peer chain.Key, _ chain.Time) bool { return match(peer) })
}

// Len counts the bars that were in force at the last Add.
func (l *List) Len() int { return len(l.until) }
