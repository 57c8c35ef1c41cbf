package carry

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

func TestALateDateIsCarriedOnlyOnAnHonestClocksWord(t *testing.T) {
	date := viewtest.Dawn.Add(time.Hour)
	for name, c := range map[string]struct {
		own, carried bool
		witnesses    []byte
	}{
		"the old set and a liar": {witnesses: []byte{1, 2, 3, 4, 12}},
		"a third of the new set": {witnesses: []byte{12, 13}, carried: true},
		"its own":                {own: true, carried: true},
	} {
		r := newRig(t)
		if c.own {
			r.latest = date
		}
		headers, cert := r.Run(1, date)
		r.Learn(headers, true)
		r.keep(cert)
		for _, from := range c.witnesses {
			r.report(from, wire.Report{Latest: date})
		}
		if r.Idle(1); (len(r.Progress().Path) > 0) != c.carried {
			t.Errorf("%s: the path is %v", name, r.Progress().Path)
		}
	}
}
