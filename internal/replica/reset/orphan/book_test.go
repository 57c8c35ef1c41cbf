package orphan

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

type rig struct {
	*viewtest.Rig
	*Book
}

func newRig() rig {
	r := viewtest.New()
	return rig{r, NewBook(r.View)}
}

func TestOnlyAbandonedBlocksOfSetsNotYetRetiredAreOrphans(t *testing.T) {
	r := newRig()
	for name, change := range map[string]func(*chain.Header){
		"a retired set":        func(h *chain.Header) { h.SetCursor = viewtest.OldCursor - 1 },
		"an anchored height":   func(h *chain.Header) { h.Height = r.Checkpoint.Height },
		"the present fork":     func(h *chain.Header) { h.Fork = 1 },
		"unread registrations": func(h *chain.Header) { h.Cursor = viewtest.NewCursor + 1 },
	} {
		_, cert := r.Run(1, 1)
		if change(&cert.Header); r.Keep(cert) {
			t.Errorf("a certificate of %s was kept", name)
		}
	}
}

func TestACertificateThatFindsNoRoomIsNotNewsAgain(t *testing.T) {
	r := newRig()
	headers, own := r.Run(1, 1)
	r.Learn(headers, true)
	r.Keep(own)
	var hidden []*chain.Certificate
	for i := range 2 * KeptPerFork {
		_, cert := r.Run(2+i, chain.Time(2+i))
		r.Keep(cert)
		hidden = append(hidden, cert)
	}
	if i := slices.IndexFunc(hidden, r.IsNew); i >= 0 {
		t.Errorf("certificate %d would be checked and saved again", i)
	}
}

// By then the old set no longer counts under the promises, so its keys may sign anything.
func TestNoPeerAddsToTheOrphansOfAnExpiredFork(t *testing.T) {
	r := newRig()
	_, cert := r.Run(2, viewtest.Dawn)
	r.Head.Carrying = false
	if r.Commit(r.Head.Tip); !r.Wants(cert) {
		t.Fatal("a late certificate is refused")
	}
	if r.Wait(Life + time.Second); r.Wants(cert) {
		t.Fatal("a certificate of an expired fork is taken")
	}
}
