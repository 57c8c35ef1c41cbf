package server

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
)

// offered starts an anchor that has lost its disk, and has an outsider show it a true summary before anyone else is heard.
func offered(t *testing.T) (*restart, *anchor.Summary) {
	c := anchortest.New(4, 4, time.Minute)
	held := anchor.NewLog(c.Genesis)
	held.Append(anchortest.NewLife(c, 1).Run(5 * time.Minute))
	r, summary := startOn(t, c, disk.NewMemory(), held), held.Summarize(c.Anchor, anchor.Period{Batches: 100})
	if reply := r.send(t.Context(), http.MethodPost, "/v1/log", remote.CBORType, codec.Encode(remote.Page{Summary: summary})); reply.Code != http.StatusOK {
		t.Fatal(reply.Body)
	}
	return r, summary
}

func TestAnOutsidersSummaryLeavesNoGapThatValidatorsCanFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := offered(t)
		time.Sleep(time.Second)
		r.show(0, r.held.Entries(0, remote.MaxPage)...)
		for i := range 4 {
			r.show(i)
		}
		r.signsAfter(time.Minute, true)
		if reply := r.get("/v1/log?from=1&limit=1"); reply.Code != http.StatusOK {
			t.Errorf("an entry that a validator handed back gives %s", reply.Body)
		}
	})
}

func TestDrippedEntriesPutASummaryOffOnlySoLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, summary := offered(t)
		for i := range uint64(17) {
			r.show(0, r.held.Entries(i, 1)...)
			r.signsAfter(time.Second, false)
		}
		if length := r.latest.Load().log.Len(); length != summary.Len() || length <= 17 {
			t.Errorf("the log has %d entries, and the summary %d", length, summary.Len())
		}
	})
}
