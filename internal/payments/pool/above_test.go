package pool

import "testing"

func TestAFollowerCorrectsEveryFormerUpstream(t *testing.T) {
	const left = 100
	r := newRig(t, roomy)
	r.submit(0, pay(1, 1))
	for upstream := range left {
		if upstream == left/2 {
			r.submit(1000, rival(pay(1, 1)))
		}
		r.NoteLeft(key(100 + upstream))
	}
	r.submit(2000, rival(rival(pay(1, 1))))
	if told := len(r.Corrections(0, roomy)); told != left {
		t.Errorf("%d of %d former upstreams hear of the newest rival", told, left)
	}
}
