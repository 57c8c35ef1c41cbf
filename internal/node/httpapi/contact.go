package httpapi

import (
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

var errCutOff = api.Refuse(api.CodeCutOff,
	"this node has lost contact with the validators, and blocks may be committing without it; use another node, and send pending payments again there")

// A Contact tells the calls what the node has lately heard from the anchor and its peers.
type Contact struct {
	// anchorHeard is in Unix milliseconds.
	anchorHeard                        atomic.Int64
	keyInUse, otherRelease, keyRetired atomic.Bool
	noRoom, onlyFollows                atomic.Bool
	// anchorLead is how many milliseconds the anchor's clock is ahead of this machine's.
	anchorLead atomic.Int64
	handovers  atomic.Value
	signer     atomic.Pointer[SignerStatus]
}

// NewContact returns the contact of a node that has just started.
func NewContact() *Contact {
	c := new(Contact)
	c.HeardAnchor()
	return c
}

// SetAnchorLead notes how far the anchor's clock is ahead of this machine's.
func (c *Contact) SetAnchorLead(lead time.Duration) { c.anchorLead.Store(lead.Milliseconds()) }

// SetKeyInUse notes whether peers say that they hear another process with this key.
func (c *Contact) SetKeyInUse(inUse bool) { c.keyInUse.Store(inUse) }

// SetOtherRelease notes whether a peer refuses this node's protocol.
func (c *Contact) SetOtherRelease(refused bool) { c.otherRelease.Store(refused) }

// SetOnlyFollows notes whether no vote passes through the node, or soon may.
func (c *Contact) SetOnlyFollows(only bool) { c.onlyFollows.Store(only) }

// SetKeyRetired notes whether the node's log ends under a key that the anchor has replaced.
func (c *Contact) SetKeyRetired(retired bool) { c.keyRetired.Store(retired) }

// KeyRetired returns what SetKeyRetired noted.
func (c *Contact) KeyRetired() bool { return c.keyRetired.Load() }

// SetHandovers notes those of the anchor's key that the node knows.
func (c *Contact) SetHandovers(all []chain.Handover) {
	if len(all) != len(c.Handovers()) {
		c.handovers.Store(all)
	}
}

// Handovers returns what SetHandovers noted.
func (c *Contact) Handovers() []chain.Handover {
	all, _ := c.handovers.Load().([]chain.Handover)
	return all
}

// getHandovers lets a wallet that can't reach the anchor learn that the key which it knows is retired.
func (con *console) getHandovers(c *call) error {
	return c.answer(func() (any, error) {
		return api.Handovers{Handovers: append([]chain.Handover{}, con.Contact.Handovers()...)}, nil
	})
}

// HeardAnchor notes that the anchor itself has just answered.
func (c *Contact) HeardAnchor() { c.anchorHeard.Store(time.Now().UnixMilli()) }

// inContact refuses a call as a whole while the node is cut off.
func (b *backend) inContact(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if b.summary().CutOff {
			return errCutOff
		}
		return handle(c)
	}
}
