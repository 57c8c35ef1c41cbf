package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

func (w *world) leavesBehind(name string) {
	w.set(func(f *faults) { f.lags = true }, name)
	w.passes(2 * time.Second)
}

func TestAnEndedGrantIsNeverReportedMade(t *testing.T) {
	making := Change{Name: "hot", Grant: new(limit(hot, 100))}
	tell(t, "by a node from before it was made", func(w *world) {
		w.leavesBehind("a")
		w.done(w.device("b").Amend(w.soon(), making))
		w.done(w.device("b").EndGrant(w.soon(), "hot"))
		w.refuses(ErrNoGrant, "serves once")(w.device("a", "b", "c").Amend(w.soon(), making))
	})
	tell(t, "by a node from before it ended, while the anchor is silent", func(w *world) {
		w.done(w.device().Amend(w.soon(), making))
		w.leavesBehind("a")
		w.done(w.device("b").EndGrant(w.soon(), "hot"))
		w.with(func() { w.anchorDown = true })
		time.AfterFunc(10*time.Second, func() { w.with(func() { w.anchorDown = false }) })
		w.refuses(ErrNoGrant, "serves once")(w.device("a", "b", "c").Amend(w.soon(), making))
	})
	tell(t, "to one who sends its proposal again", func(w *world) {
		p := w.proposed(w.as().Amend(w.soon(), making))
		w.done(w.sends(p, Held(payer)))
		w.done(w.sends(p))
		w.done(w.device().EndGrant(w.soon(), "hot"))
		w.refuses(ErrNoGrant, "serves once")(w.sends(p))
	})
}

func TestRightsAreNotReadFromANodeThatLagsWhileTheAnchorIsSilent(t *testing.T) {
	tell(t, "a revoked grant and a former controller", func(w *world) {
		w.grants("hot", limit(hot, 100))
		w.leavesBehind("a")
		w.done(w.client("b").WalletAt(Access{Account: payer.Public()}, Held(payer), ann).Amend(w.soon(), Change{End: []string{"hot"}, Controller: anyOf(1, ann)}))
		w.with(func() { w.anchorDown = true })
		if g, _, err := w.client().Grant(w.soon(), payer.Public(), "hot"); !errors.Is(err, context.DeadlineExceeded) {
			w.Errorf("the grant is %+v: %v", g, err)
		}
		if holders, err := w.client().Controller(w.soon(), payer.Public()); !errors.Is(err, context.DeadlineExceeded) {
			w.Errorf("the controller is %+v: %v", holders, err)
		}
		if grants := must.Get(must.Get(w.client().Records(w.soon(), payer.Public())).Grants()); len(grants) > 0 {
			w.Errorf("the records have %+v", grants)
		}
	})
}
