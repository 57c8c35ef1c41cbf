package attendance_test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/openbug"
)

// Six of ten go on after one split. In the next, two of those are on the smaller side, and two of the suspended on the larger.
func TestOpenASplitWhileKeysAreSuspendedCostsTwoResets(t *testing.T) {
	l := newLeader(t)
	l.running(time.Minute, 0, 9)
	l.unable = []int{6, 7, 8, 9}
	for range 60 {
		if l.log.Fork() == 0 {
			l.halted(time.Second, 0, 9)
		}
	}
	l.want(1, anchor.Unable, 6, 7, 8, 9)
	l.unable = nil
	l.running(3*time.Second, 0, 9)
	l.unable = []int{4, 5, 8, 9}
	for range 120 {
		if list := l.log.Suspended(); l.log.Fork() == 1 || !list.Has(l.Key(4).Public()) {
			l.halted(time.Second, 0, 9)
		}
	}
	l.halted(2*time.Second, 0, 9)
	var wrong error
	if l.want(l.log.Fork(), anchor.Unable, 4, 5, 8, 9); l.log.Fork() > 2 {
		wrong = fmt.Errorf("the rescue took %d resets", l.log.Fork()-1)
	}
	openbug.Expect(t, wrong)
}
