package server

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
	"harbor.example/kestrel/keys"
)

// As TestASecondHistoryIsNotJoinedToTheFirstByASummary, but the second history was signed on a clock that was behind.
func TestOpenASecondHistoryWithEarlyDatesIsJoinedToTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, summary := aged()
		dir, then := backupOf(c, held, 20), held.Entries(19, 1)[0].Time
		second := must.Get(authority.Open(c.Genesis, c.Anchor, keys.Verifier{}, dir, then))
		must.Get(second.Register(then, c.Registration(50, 1, 0)))
		r := startOn(t, c, dir, held)
		r.showSummary(summary, 1, 2, 3, 4)
		time.Sleep(time.Minute)
		synctest.Wait()
		var wrong error
		if r.stopped == nil && r.length() >= summary.Len() {
			wrong = errors.New("the anchor went on from the first history's summary, and kept the second's entries before it")
		}
		openbug.Expect(t, wrong)
	})
}
