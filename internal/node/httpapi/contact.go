package httpapi

import (
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
)

var errCutOff = api.Refuse(api.CodeCutOff,
	"this node has lost contact with the validators, and blocks may be committing without it; use another node, and send pending payments again there")

// A Contact tells the calls whether the node is cut off from the validators, and when it last reached the anchor.
type Contact struct {
	state atomic.Pointer[contactState]
	// anchorHeard is in Unix milliseconds.
	anchorHeard atomic.Int64
	keyInUse    atomic.Bool
	// anchorLead is how many milliseconds the anchor's clock is ahead of this machine's.
	anchorLead atomic.Int64
}

type contactState struct {
	cutOff bool
	// changed is closed when this state is out of date.
	changed chan struct{}
}

// NewContact returns the contact of a node that is not cut off.
func NewContact() *Contact {
	c := new(Contact)
	c.state.Store(&contactState{changed: make(chan struct{})})
	c.HeardAnchor()
	return c
}

// SetAnchorLead notes how far the anchor's clock is ahead of this machine's.
func (c *Contact) SetAnchorLead(lead time.Duration) { c.anchorLead.Store(lead.Milliseconds()) }

// SetKeyInUse notes whether peers say that they hear another process with this key.
func (c *Contact) SetKeyInUse(inUse bool) { c.keyInUse.Store(inUse) }

// HeardAnchor notes that the anchor itself has just answered.
func (c *Contact) HeardAnchor() { c.anchorHeard.Store(time.Now().UnixMilli()) }

// SetCutOff may be called by only one goroutine.
func (c *Contact) SetCutOff(cutOff bool) {
	if old := c.now(); old.cutOff != cutOff {
		c.state.Store(&contactState{cutOff, make(chan struct{})})
		close(old.changed)
	}
}

func (c *Contact) now() *contactState { return c.state.Load() }

// inContact refuses a call as a whole while the node is cut off.
func (s *server) inContact(handle func(*call) error) func(*call) error {
	return func(c *call) error {
		if s.Contact.now().cutOff {
			return errCutOff
		}
		return handle(c)
	}
}
