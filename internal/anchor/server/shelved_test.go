package server_test

import (
	"net/http"
	"reflect"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestAnAgedAnchorAnswersForItsWholeLog(t *testing.T) {
	slow.Test(t)
	c, dir := anchortest.New(4, 4, time.Minute), disk.NewMemory()
	entries := anchortest.NewLife(c, chain.TimeOf(time.Now())).Run(4 * time.Hour)
	must.Get(must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir)).Direct().TakeBack(entries))
	s := serve(t, c, dir)
	if !reflect.DeepEqual(s.log.Entries(0, len(entries)), entries) {
		t.Fatalf("it served %d entries, which are not the %d that it was given", s.log.Len(), len(entries))
	}
	for seq := range s.log.Registrations() {
		want := remote.Record{Registration: s.log.Registration(seq), Copied: seq < s.log.Checkpoint().Cursor, Posted: remote.Posted{
			Seq: seq, DueEpoch: s.log.DueEpoch(seq), Deadline: s.log.Deadline(seq), Anchored: seq < s.log.Checkpoint().Cursor,
		}}
		if got, err := s.client.Registration(t.Context(), seq); got != want {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	}
	var before chain.Height
	for i, entry := range entries {
		if entry.Proof != nil && i%97 == 0 {
			if got, err := s.client.FirstProof(t.Context(), before+1, entry.Proof.Tip.Seq); err != nil || got.Index != entry.Index {
				t.Fatalf("the first proof past block %d is entry %d, and it gave %d, %v", before, i, got.Index, err)
			}
		}
		if entry.Proof != nil {
			before = entry.Proof.Height
		}
	}
	old := anchor.Question{Since: anchor.Prefix{Len: 100, Hash: s.log.HashAt(100)}}
	s.must(must.Get(s.client.Terms(t.Context(), old)).Check(c.ID, c.Genesis.Anchor, keys.Verifier{}, old))

	for _, held := range []uint64{0, 100} {
		reader := anchor.NewLog(c.Genesis)
		must.Get(reader.Extend(keys.Verifier{}, entries[:held]))
		page := must.Get(s.client.Follow(t.Context(), remote.Hold(c.ID, c.Key(0), held, reader.Hash()), 0))
		if page.Summary == nil || page.Summary.Len() < 4000 {
			t.Fatalf("a reader of %d entries got no recent summary", held)
		}
		s.must(reader.CheckBridge(keys.Verifier{}, page.Summary, page.Bridge))
	}
	if page, err := s.client.Follow(t.Context(), remote.Hold(c.ID, c.Key(0), 100, chain.Hash{1}), 0); err == nil {
		t.Errorf("a reader of another history got %+v", page.Bridge)
	}
}

func TestABrowserMayReadTheTermsAndTheirErrors(t *testing.T) {
	s := newSite(t, time.Hour)
	for path, want := range map[string]string{"/v1/terms": "*", "/v1/terms?challenge=" + s.ID.String(): "*", "/v1/first-proof": "*", "/v1/status": ""} {
		response, err := http.Get(s.url + path)
		s.must(err)
		s.must(response.Body.Close())
		if got := response.Header.Get("Access-Control-Allow-Origin"); got != want {
			t.Errorf("%s allows %q", path, got)
		}
	}
}

func TestAnAnchorThatSignsFromNothingStopsWhenValidatorsShowASummary(t *testing.T) {
	c := anchortest.New(4, 4, time.Minute)
	held := anchor.NewLog(c.Genesis)
	held.Append(anchortest.NewLife(c, 1).Run(time.Minute))
	s, page := serve(t, c, disk.NewMemory()), remote.HandBack{Summary: held.Summarize(c.Anchor, anchor.Period{Batches: 10})}
	for i := range 2 {
		if _, err := s.client.HandBack(t.Context(), remote.Hold(c.ID, c.Key(i), held.Len(), held.Hash()), page, 1<<20); err == nil {
			t.Fatal("it went on from the summary")
		}
	}
	if err := s.wait(); err == nil || !strings.Contains(err.Error(), "second history") {
		t.Errorf("it stopped with %v", err)
	}
}
