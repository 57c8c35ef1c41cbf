package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/openbug"
)

// The founders are cut off, and a reset gives a joiner nearly all the stake. After the restore only the founders are in reach.
func TestOpenARestoredAnchorGoesByASetThatAResetReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, dir, all := running(t, 10_000)
		founders, joiner, backup := all[:4], all[4], dir.Clone()
		r.keepPolling(3*time.Minute, joiner)
		block, _ := joiner.log.ForkBlock(1)
		go r.prove(t.Context(), []chain.Certificate{r.Commit(joiner.log, block)}) //nolint:errcheck // the checkpoint shows the outcome
		r.keepPolling(4*time.Second, joiner)
		r.wantCheckpoint(block)
		r.end()

		r = startOn(t, r.Chain, backup, nil)
		r.keepPolling(time.Minute, founders...)
		var wrong error
		if r.isSigning() && r.latest.Load().log.Checkpoint() != block {
			wrong = errors.New("it signs on without the fork block, which was final")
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
		h := remote.Holding{Len: node.Len(), Hash: node.Hash(), Roll: r.start.rollID}.SignedBy(c.ID, c.Key(outsider))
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
