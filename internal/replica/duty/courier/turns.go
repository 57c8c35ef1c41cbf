package courier

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/duty/progress"
	"harbor.example/kestrel/internal/replica/height"
)

// Turns implements spread.Turns.
type Turns struct {
	*height.Current
	Progress *progress.Meter
}

// Set signs the next block.
func (t Turns) Set() *chain.Set { return t.State.Set }

// FirstUp returns the first proposer from a round on that could take its turn, and is not overdue with its pulse.
func (t Turns) FirstUp(number chain.Height, round chain.Round) chain.Key {
	for i := range chain.Round(len(t.RotaAt(number))) {
		if key := t.ProposerAt(number, round+i); t.Progress.ProposerPresence(key) == consensus.Up && !t.Peers.Overdue(key) {
			return key
		}
	}
	return t.Self
}

// Level reports that this node's ledger is at the chain's tip, or nearly.
func (t Turns) Level() bool { return t.Progress.Level() }

// Interval is the least time between fresh blocks.
func (t Turns) Interval() time.Duration { return t.BlockInterval() }
