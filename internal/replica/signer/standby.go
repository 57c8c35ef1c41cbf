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

// Two nodes may each seem well until it has the lease. So each time that a holder which still calls is ousted, the next
// gets twice as long, up to mostDoublings. That ends once one is well provenAfter its takeover.
const (
	mostDoublings = 6
	provenAfter   = 30 * time.Second
)

// A Standby is what a node that follows the chain says of itself when it applies.
type Standby struct {
	// Current says that it would do the validator's work.
	Current bool
	// AnchorSigns says that it has just asked. Without the anchor it could not vote.
	AnchorSigns bool
	// Called says that the anchor holds a roll call, which only the lease's holder can answer for the key.
	Called bool
}

// turns decide only who waits for the lease. No signature is safe because of them.
type turns struct {
	// The holder last called at heard, and was last no worse than the standby at well. A standby last applied at wanted.
	heard, well, wanted chain.Time
	granted             chain.Time
	doublings           int
}

func (t *turns) grant(now chain.Time, ousts bool) {
	if ousts && now.Sub(t.heard) < lapseAfter {
		t.doublings = min(t.doublings+1, mostDoublings)
	}
	t.heard, t.well, t.granted = now, now, now
}

func (t *turns) noteWell(now chain.Time) {
	t.well = now
	if now.Sub(t.granted) >= provenAfter {
		t.doublings = 0
	}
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
	if !standby.Current {
		k.well = now
	}
	lapse := lapseAfter
	if !k.sound() || !k.record.Shared() {
		lapse = mendsWithin
	}
	return now.Sub(k.heard) >= lapse || (standby.Current && (k.HandOver || now.Sub(k.well) >= mendsWithin<<k.doublings))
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
