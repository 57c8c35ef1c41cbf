package overlay

import (
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// sendCost and byteCost are what passing on one envelope counts as. The common budget and the three kinds
	// of share each run at the speed of the clock, so each passes on at most 5,000 a second, or 50 MB.
	sendCost = 200 * time.Microsecond
	byteCost = 20 * time.Nanosecond
	burst    = 2 * time.Second
	// spareCost lets a budget for spare hops cause 500 sends a second.
	spareCost = 2 * time.Millisecond
	// A validator's votes have an allowance besides, since a hub must pass all of them to all. It covers an envelope
	// of voteBytes each voteEvery, as far as its part by stake of voteSends a second goes. That is enough for 150 seats.
	voteBytes = 1 << 10
	voteEvery = 125 * time.Millisecond
	voteSends = 200_000
)

// A budget is how far ahead of the clock it has been spent.
type budget struct {
	owed time.Duration
	at   chain.Time
}

func (b *budget) spend(now chain.Time, cost float64) bool {
	b.owed, b.at = max(b.owed-now.Sub(b.at), 0), now
	if b.owed >= burst {
		return false
	}
	b.owed += time.Duration(min(cost, float64(time.Minute)))
	return true
}

// afford charges a sender for having an envelope passed on. Any validator can claim to have no links,
// so once the common budget is gone, each has only a share: half by stake, and half by seat.
//
// What goes to one validator may be an answer, which the asker can draw at will. So it has a
// share apart from the votes', and each addressee a part of another that no asker can use up.
func (o *Overlay) afford(now chain.Time, from, to *validator, sends, bytes int) bool {
	if to == nil && o.affordVotes(now, from, sends, bytes) {
		return true
	}
	cost := float64(time.Duration(sends)*sendCost + time.Duration(bytes)*byteCost)
	if o.common.spend(now, cost) {
		return true
	}
	cost /= o.shareOf(from)
	if to == nil {
		return from.share.spend(now, cost)
	}
	return from.addressedShare.spend(now, cost) || from.shareToward(to).spend(now, cost/o.shareOf(to))
}

// affordVotes gives neither cheap seats nor one large stake more than honest validators in a star would use.
func (o *Overlay) affordVotes(now chain.Time, from *validator, sends, bytes int) bool {
	if bytes > sends*voteBytes || from.stake == 0 {
		return false
	}
	byStake := float64(sends) * float64(time.Second/voteSends) * float64(o.total) / float64(from.stake)
	return byStake <= float64(burst) && from.votes.spend(now, max(byStake, float64(voteEvery)))
}

func (v *validator) shareToward(to *validator) *budget {
	if v.toward == nil {
		v.toward = map[chain.Key]*budget{}
	}
	if v.toward[to.key] == nil {
		v.toward[to.key] = &budget{}
	}
	return v.toward[to.key]
}

// affordSpare does the same for one spare hop.
func (o *Overlay) affordSpare(now chain.Time, from *validator, addressees int) bool {
	cost := spareHopCost(addressees)
	return o.commonSpare.spend(now, cost) || from.spareShare.spend(now, cost/o.shareOf(from))
}

// spareHopCost counts the hop, and the one to each addressee that it may lead to.
func spareHopCost(addressees int) float64 { return float64(spareCost) * float64(1+addressees) }

func (o *Overlay) shareOf(v *validator) float64 {
	return (float64(v.stake)/float64(o.total) + 1/float64(len(o.validators))) / 2
}
