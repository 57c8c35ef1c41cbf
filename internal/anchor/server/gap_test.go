package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

const outsider = 99

// aged returns a log of five minutes, in which validator 4 has replaced validator 0, and a summary of its first third.
func aged() (*anchortest.Chain, *anchor.Log, *anchor.Summary) {
	c := anchortest.New(4, 4, time.Minute)
	held := anchor.NewLog(c.Genesis)
	life := anchortest.NewLife(c, 1)
	life.Token = &chain.Hash{1}
	held.Append(life.Run(5 * time.Minute))
	return c, held, held.Summarize(c.Anchor, anchor.Period{Batches: 100})
}

// backupOf returns a disk with the first entries of a log.
func backupOf(c *anchortest.Chain, log *anchor.Log, count int) *disk.Memory {
	dir := disk.NewMemory()
	must.Get(must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir)).Direct().TakeBack(log.Entries(0, count)))
	return dir
}

func (r *restart) length() uint64 { return r.latest.Load().Log().Len() }

func (r *restart) post(i int, page remote.HandBack) int {
	return r.send(r.Context(), http.MethodPost, r.pathOf(i), remote.CBORType, codec.Encode(page)).Code
}

// handOver has a reader with the whole log hand back the next entries.
func (r *restart) handOver(i, count int) {
	r.post(i, remote.HandBack{Entries: r.held.Entries(r.length(), count), Newest: r.held.Newest(), Lineage: r.held.Lineage()})
}

// showSummary has readers say that they hold nothing before a summary.
func (r *restart) showSummary(summary *anchor.Summary, readers ...int) {
	for _, i := range readers {
		r.post(i, remote.HandBack{First: summary.Last.Index, Newest: r.held.Newest(), Lineage: r.held.Lineage()})
		r.post(i, remote.HandBack{Summary: summary, Lineage: r.held.Lineage()})
	}
}

// offered starts an anchor that has lost its disk, and has an outsider show it a true summary before anyone else is heard.
func offered(t *testing.T) (*restart, *anchor.Summary) {
	c, held, summary := aged()
	r := startOn(t, c, disk.NewMemory(), held)
	r.showSummary(summary, outsider)
	return r, summary
}

func (r *restart) wantWhole() {
	r.Helper()
	for i := 4; i >= 1; i-- {
		r.handOver(i, remote.MaxPage)
	}
	for i := 1; i <= 4; i++ {
		r.show(i)
	}
	r.signsAfter(time.Minute, true)
	for from := range r.held.Len() {
		if reply := r.get(fmt.Sprintf("/v1/log?from=%d&limit=1", from)); reply.Code != http.StatusOK {
			r.Fatalf("entry %d, which a validator holds, gives %s", from, reply.Body)
		}
	}
}

func TestAnOutsidersSummaryLeavesNoGapThatValidatorsCanFill(t *testing.T) {
	slow.Test(t)
	for _, away := range []time.Duration{authority.RollCallTime, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			r, _ := offered(t)
			time.Sleep(away)
			r.wantWhole()
		})
	}
}

func TestOverAThirdMayHandTheLogBackAsSlowlyAsItLikes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, summary := offered(t)
		r.showSummary(summary, 3, 4)
		for range 20 {
			r.handOver(1, 1)
			r.handOver(2, 1)
			r.signsAfter(20*time.Second, false)
		}
		r.wantWhole()
	})
}

func TestEachEntryEarnsALoneHolderTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, summary := offered(t)
		r.showSummary(summary, 2, 3, 4)
		r.handOver(1, 50)
		r.signsAfter(minorityTime+40*entryCredit, false)
		r.wantWhole()
	})
}

func TestDrippedEntriesPutASummaryOffOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, summary := offered(t)
		r.showSummary(summary, 2, 3, 4)
		for i := range uint64(17) {
			r.show(1, r.held.Entries(i, 1)...)
			r.signsAfter(time.Second, false)
		}
		if length := r.length(); length != summary.Len() || length <= 17 {
			t.Errorf("the log has %d entries, and the summary %d", length, summary.Len())
		}
	})
}

// One honest validator of four has the whole log, and hands back two entries a second. The anchor restarts meanwhile.
func TestASlowLoneHolderRefillsTheGapWhileTheAnchorSigns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, summary := aged()
		second, dir := signOn(c, backupOf(c, held, 20), 0), backupOf(c, held, 10)
		r := startOn(t, c, dir, held)
		r.showSummary(summary, 2, 3, 4)
		r.signsAfter(time.Minute, false)
		r.handOver(2, remote.MaxPage)
		for i := 2; i <= 4; i++ {
			r.show(i)
		}
		r.signsAfter(authority.RollCallTime, true)
		read := func() (page remote.Page) {
			must.Pass(t, json.Unmarshal(r.get("/v1/log?from=0").Body.Bytes(), &page))
			return page
		}
		for before := read().LostBefore; before > 0; before = read().LostBefore {
			if before == 22 {
				r.end()
				r = startOn(t, c, dir, held)
				if code := r.post(outsider, remote.HandBack{Refill: true, Entries: second.Entries(20, 2)}); code != http.StatusBadRequest {
					t.Fatalf("a second history's entries got %d", code)
				}
			}
			if code := r.post(1, remote.HandBack{Refill: true, Entries: held.Entries(before-1, 1)}); code != http.StatusOK {
				t.Fatalf("entry %d got %d", before-1, code)
			}
			time.Sleep(time.Second / 2)
		}
		if served := read().Entries; len(served) < int(summary.Len()) || !reflect.DeepEqual(served[:summary.Len()], held.Entries(0, int(summary.Len()))) {
			t.Errorf("it serves %d entries, which are not the holder's", len(served))
		}
		must.Pass(t, r.latest.Load().Shelf().Check(func() error { return nil }))
	})
}

func TestAQuorumThatIsBehindWaitsForAHolderOfLaterProofs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, _ := aged()
		behind := anchor.NewLog(c.Genesis)
		behind.Append(held.Entries(0, 100))
		r := startOn(t, c, backupOf(c, held, 100), behind)
		for i := 2; i <= 4; i++ {
			r.show(i)
		}
		r.held = held
		r.handOver(1, 1)
		r.signsAfter(10*time.Second, false)
		r.wantWhole()
	})
}

func TestASummaryComesInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, summary := aged()
		r, body, at := startOn(t, c, disk.NewMemory(), held), codec.Encode(remote.HandBack{Summary: summary, Lineage: held.Lineage()}), 0
		send := func(i int, part []byte) int {
			return r.send(t.Context(), http.MethodPost, fmt.Sprintf("%s&at=%d&size=%d", r.pathOf(i), at, len(body)), remote.CBORType, part).Code
		}
		for part := range slices.Chunk(body, 100) {
			if first, second, late := send(1, part), send(2, part), at > 0 && send(3, part) != http.StatusBadRequest; first != 200 || second != 200 || late {
				t.Fatalf("at byte %d: got %d and %d, or a part with no beginning was taken", at, first, second)
			}
			at += len(part)
		}
		at = 0
		send(outsider, body[:100])
		if r.signsAfter(time.Minute, false); r.length() != summary.Len() || r.uploads.quota.Used() != 0 {
			t.Errorf("the log has %d entries, and %d bytes are still held", r.length(), r.uploads.quota.Used())
		}
	})
}

func TestANodeWhoseLogEndsInAGapIsSentTheSummary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, summary := aged()
		r, node := startOn(t, c, backupOf(c, held, 20), held), anchor.NewLog(c.Genesis)
		node.Append(held.Entries(0, 30))
		r.showSummary(summary, 1, 2, 3, 4)
		r.signsAfter(2*authority.RollCallTime, false)
		r.handOver(1, remote.MaxPage)
		r.show(1)
		r.show(2)
		path := remote.Holding{Len: node.Len(), Hash: node.Hash(), Roll: r.roll()}.SignedBy(c.ID, c.Key(3)).Path()
		r.get(path) // the quorum needs its answer
		r.signsAfter(authority.RollCallTime, true)
		var page remote.Page
		if must.Pass(t, json.Unmarshal(r.get(path+"&summary=1").Body.Bytes(), &page)); !page.Gap || page.Summary == nil || page.Bridge != nil {
			t.Fatalf("got %+v", page)
		}
		must.Pass(t, node.CheckSkip(page.Summary))
	})
}

func TestANodeAtTheEdgeOfAGapIsBridgedAcross(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, held, summary := aged()
		r, node := startOn(t, c, backupOf(c, held, 20), held), anchor.NewLog(c.Genesis)
		read := func() (page remote.Page) {
			h := remote.Holding{Len: node.Len(), Hash: node.Hash(), Roll: r.roll()}.SignedBy(c.ID, c.Key(outsider))
			must.Pass(t, json.Unmarshal(r.get(h.Path()+"&summary=1").Body.Bytes(), &page))
			return page
		}
		if page := read(); len(page.Entries) > 0 {
			t.Fatal("a waiting anchor led an empty node into its old copy")
		}
		r.showSummary(summary, 1, 2, 3, 4)
		r.signsAfter(2*authority.RollCallTime, false)
		r.handOver(1, remote.MaxPage)
		for i := 1; i <= 4; i++ {
			r.show(i)
		}
		r.signsAfter(0, true)
		must.Get(node.Extend(keys.Verifier{}, read().Entries))
		page := read()
		if node.Len() != 20 || !page.Gap || page.Summary == nil {
			t.Fatalf("a node with %d entries got %+v", node.Len(), page)
		}
		must.Pass(t, node.CheckBridge(keys.Verifier{}, page.Summary, page.Bridge))

		for key, want := range map[chain.Key]bool{c.Key(4).Public(): true, c.Key(outsider).Public(): false} {
			var record remote.KeyRecord
			if must.Pass(t, json.Unmarshal(r.get("/v1/keys/"+key.String()).Body.Bytes(), &record)); record.Known != want || record.NextNonce == 0 {
				t.Errorf("after the gap a key is %+v", record)
			}
		}
	})
}
