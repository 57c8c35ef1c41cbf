package wire

import (
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// stampBits leaves room for about a thousand stamps in a millisecond.
	stampBits = 10
	// StampLife bounds how long a signed message can be replayed, and so how far clocks may differ.
	StampLife = time.Minute
)

// A Stamp rises with each message that a node signs for others to pass on. It holds the time, so it rises across restarts too.
type Stamp uint64

// Next returns the stamp after s.
func (s Stamp) Next(now chain.Time) Stamp { return max(s+1, Stamp(now)<<stampBits) }

// Age is by the sender's clock and the caller's, which may differ.
func (s Stamp) Age(now chain.Time) time.Duration { return now.Sub(chain.Time(s >> stampBits)) }

// Fresh reports whether the stamp is within StampLife of now.
func (s Stamp) Fresh(now chain.Time) bool { return s.Age(now).Abs() <= StampLife }
