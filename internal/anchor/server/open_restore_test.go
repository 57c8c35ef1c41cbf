package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// Only a validator that is down has read the newest proofs.
func TestOpenARestoredAnchorForgetsProofsThatNoAnsweringValidatorHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		behind := anchor.NewLog(c.Genesis)
		behind.Append(held.Entries(0, int(held.Len())-5))
		r := startOn(t, c, backupOf(c, held, int(behind.Len())), behind)
		for i := 2; i <= 4; i++ {
			r.show(i)
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		var wrong error
		if now, was := r.latest.Load().log.Checkpoint().Height, held.Checkpoint().Height; r.isSigning() && now < was {
			wrong = fmt.Errorf("it signs on from height %d, and %d was final", now, was)
		}
		openbug.Expect(t, wrong)
	})
}

// One honest validator of four has the whole log, and hands back two entries a second.
func TestOpenARestoredAnchorGivesUpOnASlowLoneHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, summary := offered(t)
		r.showSummary(summary, 2, 3, 4)
		for range r.held.Len() {
			if r.length() < r.held.Len() {
				r.handOver(1, 1)
			}
			time.Sleep(time.Second / 2)
		}
		for i := 1; i <= 4; i++ {
			r.show(i)
		}
		r.signsAfter(time.Minute, true)
		var wrong error
		last := summary.Last.Index - 1
		if code := r.get(fmt.Sprintf("/v1/log?from=%d&limit=1", last)).Code; code != http.StatusOK {
			wrong = fmt.Errorf("entry %d, which a validator holds, gives %d", last, code)
		}
		openbug.Expect(t, wrong)
	})
}

// The node was down during the restore, and its log ends among the entries that the anchor lost.
func TestOpenANodeWhoseLogEndsInAGapIsStranded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, summary := aged()
		r, node := startOn(t, c, backupOf(c, held, 20), held), anchor.NewLog(c.Genesis)
		node.Append(held.Entries(0, 30))
		r.showSummary(summary, 1, 2, 3, 4)
		r.signsAfter(2*authority.RollCallTime, false)
		r.handOver(1, remote.MaxPage)
		for i := 1; i <= 4; i++ {
			r.show(i)
		}
		r.signsAfter(0, true)
		h := remote.Answer(c.ID, c.Key(outsider), node.Len(), 0, node.Hash(), r.start.rollID)
		reply := r.get(h.Path() + "&summary=1")
		var page remote.Page
		must.Pass(t, json.Unmarshal(reply.Body.Bytes(), &page))
		var wrong error
		if len(page.Entries) == 0 && page.Bridge == nil {
			wrong = fmt.Errorf("the node gets %d, with neither entries nor a bridge", reply.Code)
		}
		openbug.Expect(t, wrong)
	})
}

// The holder of a second history is heard 3 s before any validator.
func TestOpenASecondHistoryThatIsHeardFirstSpoilsARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		second := signOn(c, backupOf(c, held, 20), 1)
		r := startOn(t, c, backupOf(c, held, 20), held)
		for range 2 {
			r.post(outsider, remote.HandBack{Entries: second.Entries(20, 10), Newest: second.Newest()})
			time.Sleep(authority.RollCallTime)
		}
		var wrong error
		if r.latest.Load().log.Hash() == second.Hash() {
			wrong = errors.New("the anchor took the second history for its own")
		}
		openbug.Expect(t, wrong)
	})
}

// Half of the stake is down when the anchor restarts with its whole log.
func TestOpenAGivenUpHistoryStopsASoundAnchorWithNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		second := signOn(c, backupOf(c, held, 20), 3)
		r := startOn(t, c, backupOf(c, held, remote.MaxPage), held)
		r.show(3)
		r.show(4)
		r.signsAfter(time.Minute, true)
		r.post(outsider, remote.HandBack{Entries: second.Entries(20, 10), Newest: second.Newest()})
		openbug.Expect(t, r.stopped)
	})
}
