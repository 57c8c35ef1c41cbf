package server

import (
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

// A validator's signature travels in a URL, where a proxy's log keeps it. Were those from the time of a
// backup to count after its restore, the anchor would sign a second history before anyone could hand the first back.
func TestOldAnswersToARollCallDoNotCountAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := anchortest.New(4, 8, testEpoch)
		_, old, _ := lived(c)
		then := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, old.Clone())).Log()
		first, restored := startOn(t, c, old.Clone(), then), startOn(t, c, old.Clone(), then)
		for i := range 4 {
			overheard := first.pathOf(i)
			first.get(overheard)
			restored.get(overheard)
		}
		first.signsAfter(0, true)
		restored.signsAfter(time.Minute, false)
	})
}
