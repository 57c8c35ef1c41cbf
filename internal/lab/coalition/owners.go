package coalition

import (
	"bytes"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/wire"
)

// An ownerLie is what members do with the payments that are handed to them.
type ownerLie uint8

const (
	ownNothing ownerLie = iota
	// ownSlowly sits on each run a little longer than on the last, so that no wait stands out.
	ownSlowly
	// ownOutOfOrder has each run follow one that it does not.
	ownOutOfOrder
)

const (
	ownerDripStep, longestOwnerDrip = 100 * time.Millisecond, 20 * time.Second
	// A flood is about floodBytes to each honest node, once a height.
	floodBytes = 256 * chain.PaymentSize
)

// spreadOwn takes the place of a member's own node, which would send its run at once.
func (c *Coalition) spreadOwn(member, to chain.Key, m *wire.Message) {
	told := &wire.Message{Run: m.Run, After: m.After}
	switch c.strategy.owner {
	case ownNothing:
		c.world.Played(withheldRun)
	case ownSlowly:
		c.world.Played(drippedRun)
		if !bytes.Equal(m.Run, c.lastOwnRun) {
			c.lastOwnRun, c.ownerDrip = m.Run, (c.ownerDrip+ownerDripStep)%longestOwnerDrip
		}
		c.world.After(c.ownerDrip, func() { c.world.Send(member, to, told) })
	case ownOutOfOrder:
		told.After = c.falseAfter(m.Run)
		c.world.Send(member, to, told)
	}
}

// falseAfter has a run follow itself, an honest run, or one that never was.
func (c *Coalition) falseAfter(run []byte) *wire.RunName {
	c.world.Played(falseOrder)
	return new(pack.Name(pick(c.dice, run, c.lastRun, nil)))
}

// claimsToSpread draws hand-overs to a member whatever its node could do with them, or does so for some listeners only.
func (c *Coalition) claimsToSpread() bool {
	c.world.Played(falseSpreads)
	return !c.strategy.flickers || c.dice.IntN(2) == 0
}

// vouch has every member tell some nodes that it has checked a run, again and again, and with a torn name at the end.
func (c *Coalition) vouch(members []chain.Key, run []byte, to ...chain.Key) {
	if !c.strategy.vouches {
		return
	}
	c.world.Played(falseCheck)
	name := pack.Name(run)
	m := &wire.Message{Checked: slices.Concat(name[:], name[:], name[:1])}
	for _, member := range members {
		c.send(member, m, to...)
	}
}

// flood hands and offers copies of some honest payments to every node. They are signed, so they get no member barred.
func (c *Coalition) flood(payments []byte) {
	h := c.newest
	if h == nil || !c.strategy.floods || c.flooded == h || c.division() != nil {
		return
	}
	c.flooded = h
	copies := bytes.Repeat(payments, max(floodBytes/len(payments), 1))
	for _, member := range c.membersIn(h.Set) {
		c.world.Played(floodedInboxes)
		c.send(member, &wire.Message{Handed: copies}, c.live(h.Set)...)
		c.send(member, &wire.Message{Payments: copies}, c.live(h.Set)...)
	}
}
