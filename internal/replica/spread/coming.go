package spread

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/proposals"
)

// A Round is how far the present one has got.
type Round struct {
	// Due is when its batch is, and NextDue when the next height's may be.
	Due, NextDue chain.Time
	// Taken says that no more payments can enter its block.
	Taken bool
	// Voted says that this node has voted at its height.
	Voted bool
	// Ahead says that batches are being cut ahead, so that the next height's is cut during this round.
	Ahead bool
	// After is the last batch that a carry must take over before any fresh one, or 0.
	After uint64
	// Precommitted says that this node's last vote at its height is a precommit.
	Precommitted bool
}

// coming remembers how much this node has told each coming proposer.
type coming struct {
	Config
	turns []*comingTurn
	// height is the last at which there was something to tell, and inTime says that a turn came near in it.
	height chain.Height
	inTime bool
	// lagging says that none did in the height before, as when this node's clock is behind the proposers'.
	lagging bool
}

type turnName struct {
	at       chain.Position
	proposer chain.Key
}

type comingTurn struct {
	turnName
	// mark is that of the last thing that the turn was told, and count how many it has been.
	mark  uint64
	count int
	// toldAt is when it was last told something, since its cut came near.
	toldAt chain.Time
	// withheld is what the mark may have passed over.
	withheld withheld
}

// withheld are the kinds of payment that a turn is not offered for now.
type withheld struct{ forOwners, nonces bool }

// withhold has the turn told everything again if it may now have what it was denied.
func (t *comingTurn) withhold(now withheld) {
	if (t.withheld.forOwners && !now.forOwners) || (t.withheld.nonces && !now.nonces) {
		t.mark = 0
	}
	t.withheld = now
}

// within returns the turns whose batch is due within lead. The next height's proposer can't wait to hear what this one's took.
func (c *coming) within(round Round, lead time.Duration) (near []*comingTurn) {
	present := c.Turns.Present()
	c.turns = slices.DeleteFunc(c.turns, func(t *comingTurn) bool { return t.at.Compare(present) < 0 })
	if present.Height != c.height {
		c.lagging = present.Height == c.height+1 && !c.inTime
		c.height, c.inTime = present.Height, false
	}
	presentIsNear, nextIsNear := !round.Taken && c.Clock.Reached(round.Due.Add(-lead)), c.Clock.Reached(round.NextDue.Add(-lead))
	c.inTime = c.inTime || presentIsNear || nextIsNear
	if presentIsNear || (c.lagging && !round.Taken) {
		near = append(near, c.turn(present))
	}
	if nextIsNear || (c.lagging && round.Taken) {
		near = append(near, c.turn(firstAfter(present)))
	}
	if round.Ahead && round.Taken && nextIsNear {
		near = append(near, c.turn(firstAfter(firstAfter(present))))
	}
	return near
}

func (c *coming) turn(at chain.Position) *comingTurn {
	name := c.firstUp(at)
	i := slices.IndexFunc(c.turns, func(t *comingTurn) bool { return t.turnName == name })
	if i < 0 {
		i, c.turns = len(c.turns), append(c.turns, &comingTurn{turnName: name})
	}
	return c.turns[i]
}

// firstUp returns the first turn from a position on that could be taken. It keeps its name while those before it are passed over.
func (c *Config) firstUp(from chain.Position) turnName {
	proposer := c.Turns.FirstUp(from.Height, from.Round)
	for at := from; at.Round <= from.Round+proposals.RoundsAhead; at.Round++ {
		if c.Turns.Proposes(proposer, at) {
			return turnName{at, proposer}
		}
	}
	return turnName{from, proposer}
}
