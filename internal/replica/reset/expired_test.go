package reset

import (
	"testing"
	"time"
)

// By then the old set no longer counts under the promises, so its keys may sign anything.
func TestNoPeerAddsToTheOrphansOfAnExpiredFork(t *testing.T) {
	r := newRig(t)
	_, cert := r.run(2, dawn)
	r.in.Head.Carrying = false
	if r.commit(r.in.Head.Tip); !r.Wants(cert) {
		t.Fatal("a late certificate is refused")
	}
	if r.wait(orphanLife + time.Second); r.Wants(cert) {
		t.Fatal("a certificate of an expired fork is taken")
	}
}
