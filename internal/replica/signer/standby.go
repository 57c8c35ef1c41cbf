package signer

import (
	"cmp"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
)

var (
	// ErrStandBy tells a node to follow the chain under its own key, and to keep applying as a standby.
	ErrStandBy = errors.New("another node is active, so this one stands by")
	// ErrDue tells a standby that it may take over, once it has heard that the anchor signs.
	ErrDue = errors.New("the standby may take over")
)

// mendsWithin is how long the holder gets to come back by itself, where a takeover would cost more than it gains:
// it outlasts a node's new start after the signer's reboot, and a short loss of links.
const mendsWithin = 5 * time.Second

// A Standby is what a node that follows the chain says of itself when it applies.
type Standby struct {
	// Current says that it hears a quorum.
	Current bool
	// AnchorSigns says that it has just asked. Without the anchor it could not vote.
	AnchorSigns bool
	// Called says that the anchor holds a roll call, which only the lease's holder can answer for the key.
	Called bool
}

// turns decide only who waits for the lease. No signature is safe because of them.
type turns struct {
	// The holder last called at heard, and last said that it is in touch with the chain at well. A standby last applied at wanted.
	heard, well, wanted chain.Time
}

// admit says why an applicant must wait, if it must.
func (k *Keeper) admit(now chain.Time, a Application) error {
	switch standby := a.Standby; {
	case standby == nil && (!k.record.Shared() || agree(k.record, a.Copy)), k.standbys && k.record.Shared() && k.lacks(a.Copy):
		return nil
	case standby == nil && k.standbys:
		return ErrStandBy
	case standby == nil && now.Sub(k.heard) >= lapseAfter:
		return nil
	case standby == nil || !k.standbys:
		return ErrHeld
	case !k.isDue(now, standby):
		return ErrStandBy
	case !standby.AnchorSigns && (!standby.Called || now.Sub(k.heard) < mendsWithin):
		return ErrDue
	}
	return nil
}

func (k *Keeper) isDue(now chain.Time, standby *Standby) bool {
	if now.Sub(k.wanted) >= lapseAfter && !standby.AnchorSigns { // the silence may be the signer's own, as after a restore
		k.heard, k.well = now, now
	}
	k.wanted = now
	lapse := lapseAfter
	if !k.sound() || !k.record.Shared() {
		lapse = mendsWithin
	}
	return now.Sub(k.heard) >= lapse || (standby.Current && (k.HandOver || now.Sub(k.well) >= mendsWithin))
}

// lacks reports that a copy shows the signer to have gone back. A write that the last change of hands cut off does not.
func (k *Keeper) lacks(shown Record) bool {
	cutOff := !k.record.Displaced.IsZero() && shown.Prior == k.record.Displaced
	return shown.Last.Compare(k.record.Last.Position) > 0 && !cutOff && !agree(k.record, shown)
}

// takeOver goes by the signer's word alone. That is what a standby costs, since the only other copy is the silent node's.
func (k *Keeper) takeOver(a Application) Record {
	if agree(k.record, a.Copy) {
		return k.judge(a)
	}
	next, held := k.renamed(k.record), cmp.Or(k.held, unknownHoldings)
	if !k.sound() || !k.record.Shared() || k.lacks(a.Copy) || !k.horizon.covers(k.record) { // a node that recovers still answers roll calls
		next, held = k.judge(a), unknownHoldings
	}
	next.Inherits = next.Inherits.with(held).with(Holdings{Roll: k.roll})
	return next
}

// IsStandingBy reports that a refusal is a standby's ordinary lot.
func IsStandingBy(err error) bool { return errors.Is(err, ErrStandBy) || errors.Is(err, ErrDue) }
