package anchor_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func (w *world) ask(need anchor.Need, validators ...int) {
	w.Helper()
	for _, i := range validators {
		request, err := authority.CheckRequest(w.ID, verifier, anchortest.Request(w.log, need, w.Key(i), chain.Hash{1}, 0))
		w.must(err)
		w.must(w.authority.Direct().Consider(w.now, request))
	}
}

// wantUnstarted takes an x for each unstarted validator, and a dot for each other.
func (w *world) wantUnstarted(log *anchor.Log, want string) {
	w.Helper()
	for i, mark := range want {
		if got := log.Unstarted(w.Key(i).Public()); got != (mark == 'x') {
			w.Fatalf("validator %d is unstarted: %t, want %q", i, got, want)
		}
	}
}

func TestAKeyIsUnstartedOnlyOnce(t *testing.T) {
	w := newWorld(t, 2, 8)
	w.wantUnstarted(w.log, "xx..")
	w.ask(anchor.NeedStart, 0, 0, 2)
	if w.log.Len() != 2 {
		t.Fatalf("a repeat and a stranger made the log %d entries long", w.log.Len())
	}
	w.register(2, 10)
	w.register(2, 20)
	w.register(3, 10)
	w.wantUnstarted(w.log, ".xxx")
	w.ask(anchor.NeedStart, 2)
	for _, stake := range []chain.Stake{50, 0, 50} {
		w.register(0, stake)
		w.register(2, stake)
	}
	w.wantUnstarted(w.log, ".x.x")
	w.restart(w.disk)
	w.wantUnstarted(w.log, ".x.x")
}

func TestOnlyItsKeyCanSignARequest(t *testing.T) {
	w := newWorld(t, 2, 8)
	request := anchortest.Request(w.log, anchor.NeedStart, w.Key(0), chain.Hash{1}, 0)
	_, err := authority.CheckRequest(chain.Hash{1}, verifier, request)
	wantError(t, err, "not signed")
	request.Key = w.Key(1).Public()
	_, err = authority.CheckRequest(w.ID, verifier, request)
	wantError(t, err, "not signed")
	_, err = authority.CheckRequest(w.ID, verifier, anchortest.Request(w.log, "more", w.Key(0), chain.Hash{1}, 0))
	wantError(t, err, `need is "more"`)
}

// fromSummary returns a log that starts from the anchor's summary, and has read none of the entries after it.
func (w *world) fromSummary() *anchor.Log {
	log := anchor.NewLog(w.Genesis)
	w.must(log.StartFrom(w.authority.Summary()))
	return log
}

func TestSummariesKeepWhoIsUnstarted(t *testing.T) {
	w := newWorld(t, 3, 8)
	w.authority.SetPeriod(tiny)
	w.register(3, 10)
	w.ask(anchor.NeedStart, 0)
	w.accepts(w.next(6)...)
	w.ask(anchor.NeedStart, 1)
	w.register(4, 10)
	w.accepts(w.next(6)...)

	joiner := w.fromSummary()
	w.wantUnstarted(joiner, ".xxx.")
	must.Get(joiner.Extend(verifier, w.entries()))
	w.wantUnstarted(joiner, "..xxx")

	w.accepts(w.next(6)...)
	w.wantUnstarted(w.fromSummary(), "..xxx")
	w.restart(w.disk)
	w.wantUnstarted(w.log, "..xxx")
}

// summarizeAll anchors blocks until a summary stands for every registration.
func (w *world) summarizeAll() {
	for w.log.FirstCursor() < w.log.Registrations() {
		w.accepts(w.next(6)...)
	}
}

func TestAKeyThatLeavesUnstartedKeepsItsMark(t *testing.T) {
	w := newWorld(t, 2, 8)
	w.authority.SetPeriod(tiny)
	w.register(2, 10)
	w.register(2, 0)
	w.wantUnstarted(w.log, "xxx")
	w.summarizeAll()
	w.wantUnstarted(w.log, "xx.")
	w.wantUnstarted(w.fromSummary(), "xx.")
	w.register(2, 10)
	w.wantUnstarted(w.log, "xxx")
}

// The summary that forgets the key is signed after it has come back.
func TestAMarkOutlastsASummaryThatEndsBeforeTheReturn(t *testing.T) {
	for wait := range 4 {
		w := newWorld(t, 2, 8)
		w.authority.SetPeriod(tiny)
		w.register(2, 10)
		w.register(2, 0)
		for range wait {
			w.accepts(w.next(6)...)
		}
		w.register(2, 10)
		w.summarizeAll()
		w.wantUnstarted(w.log, "xxx")
		w.wantUnstarted(w.fromSummary(), "xxx")
	}
}

func TestAfterAGapOnlyKeysThatTheLogDoesNotNameAreMarked(t *testing.T) {
	w := newWorld(t, 2, 8)
	w.authority.SetPeriod(tiny)
	w.register(2, 10)
	w.ask(anchor.NeedStart, 0, 1, 2)
	w.summarizeAll()
	summary := w.authority.Summary()
	w.restart(disk.NewMemory())
	w.must(w.authority.Direct().SkipTo(summary))
	w.register(2, 0)
	w.register(2, 10)
	w.register(3, 10)
	w.wantUnstarted(w.log, "...x")
}

func (w *world) startWith(validator int, record byte) authority.Request {
	request := must.Get(authority.CheckRequest(w.ID, verifier, anchortest.Request(w.log, anchor.NeedStart, w.Key(validator), chain.Hash{record}, 0)))
	w.must(w.authority.Direct().Consider(w.now, request))
	return request
}

func (w *world) wantListed(log *anchor.Log, validator int, record byte) {
	w.Helper()
	if got := log.ListedRecord(w.Key(validator).Public()); got != (chain.Hash{record}) {
		w.Fatalf("validator %d has the record %s, want number %d", validator, got, record)
	}
}

func TestAKeyHasOneListedRecordAndNoReplayBringsBackAnother(t *testing.T) {
	w := newWorld(t, 3, 8)
	w.authority.SetPeriod(tiny)
	first := w.startWith(0, 1)
	w.startWith(0, 2)
	w.wantListed(w.log, 0, 1) // one start a second
	w.now += 1000
	w.startWith(0, 2)
	w.now += 1000
	w.must(w.authority.Direct().Consider(w.now, first))
	w.wantListed(w.log, 0, 2)

	w.register(0, 0)
	w.startWith(0, 3) // a leaver signs until its leave is anchored
	w.summarizeAll()
	w.now += 1000
	w.startWith(0, 4)
	w.wantListed(w.fromSummary(), 0, 3)
	w.restart(w.disk)
	w.wantListed(w.log, 0, 3)
}
