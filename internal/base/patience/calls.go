package patience

import "time"

// Silence is how much longer than usual a node may take, before a client asks the next one beside it.
const Silence = 300 * time.Millisecond

// ForCall returns a client's wait for one kind of call, with a first guess at how long that takes.
func ForCall(guess, most time.Duration) Wait { return Wait{Usual: guess, Margin: Silence, Most: most} }
