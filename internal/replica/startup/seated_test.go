package startup

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/internal/peer/wire"
)

// seated reports whether a current follower says that it is cut off just after it gets a seat, if a quorum's words came so long before.
func seated(t *testing.T, ago time.Duration) (cutOff bool) {
	r := running(t)
	r.Follows, r.Current = true, true
	r.pass(3*time.Second, wire.Message{})
	r.Touched = r.Now.Add(-ago)
	r.step()
	r.Follows = false
	r.pass(lookEvery, wire.Message{})
	return r.State().CutOff
}

func TestOpenAFollowerThatGetsASeatCanSayCutOffWhileItLinks(t *testing.T) {
	if seated(t, 0) {
		t.Fatal("a follower that has just heard a quorum gets no time to link")
	}
	var wrong error
	if seated(t, 2*time.Second) {
		wrong = errors.New("a follower within its lease got no time to link to its set")
	}
	openbug.Expect(t, wrong)
}
