package anchor_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/lab/slow"
)

var tiny = anchor.Period{Batches: 6}

// answers is what a log says of the present, and of all that lies between its checkpoint's set and its end.
func answers(l *anchor.Log) []any {
	block, _ := l.ForkBlock(l.Fork())
	all := []any{l.Len(), l.Hash(), l.Epoch(), l.Fork(), block, l.Base(l.Fork()), l.Checkpoint(), l.Overdue(), l.NextDeadline(),
		l.Rulebook().Proposal(), l.Rulebook().Enactments(), l.Rules(), l.EpochLength(), l.NextEpochLength()}
	for cursor := l.Checkpoint().SetCursor; cursor <= l.Registrations(); cursor++ {
		all = append(all, l.SetAt(cursor).Members(), l.CursorHash(cursor), l.Seed(l.Fork(), cursor))
		if cursor < l.Registrations() {
			all = append(all, l.Registration(cursor), l.Deadline(cursor))
		}
	}
	return all
}

func TestEverySummaryLeadsToTheAnswersOfTheWholeLog(t *testing.T) {
	c := anchortest.New(3, 3, 4*time.Second)
	whole, trimmed, joiner, summaries := anchor.NewLog(c.Genesis), anchor.NewLog(c.Genesis), anchor.NewLog(c.Genesis), 0
	for _, e := range anchortest.NewLife(c, start).Run(10 * time.Minute) {
		whole.Append([]anchor.Entry{e})
		trimmed.Append([]anchor.Entry{e})
		if s := trimmed.Summarize(c.Anchor, tiny); s != nil {
			summaries, joiner = summaries+1, anchor.NewLog(c.Genesis)
			must.Pass(t, errors.Join(whole.CheckSummary(verifier, s), trimmed.StartFrom(s), joiner.StartFrom(s)))
		}
		must.Get(joiner.Extend(verifier, whole.Entries(joiner.Len(), 1000)))
		if want := answers(whole); !reflect.DeepEqual(answers(trimmed), want) || !reflect.DeepEqual(answers(joiner), want) {
			t.Fatalf("after entry %d:\nwhole   %v\ntrimmed %v\njoiner  %v", e.Index, want, answers(trimmed), answers(joiner))
		}
	}
	if held := trimmed.Len() - trimmed.First(); summaries < 50 || trimmed.FirstFork() < 2 || trimmed.FirstCursor() < 20 || held > 20 {
		t.Errorf("%d summaries left %d entries, from fork %d and cursor %d", summaries, held, trimmed.FirstFork(), trimmed.FirstCursor())
	}
}

func TestASummaryWaitsUntilOldPaymentsHaveExpired(t *testing.T) {
	c := anchortest.New(3, 3, time.Minute)
	log, life := anchor.NewLog(c.Genesis), anchortest.NewLife(c, start)
	period := anchor.Period{Batches: 6, Age: time.Minute}
	if log.Append(life.Run(time.Minute)); log.Summarize(c.Anchor, period) != nil {
		t.Error("a summary came early")
	}
	if log.Append(life.Run(10 * time.Second)); log.Summarize(c.Anchor, period) == nil {
		t.Error("no summary came")
	}
}

func TestASummaryMustBeSignedAndExtendTheReadersLog(t *testing.T) {
	c := anchortest.New(3, 3, time.Minute)
	ours, theirs := anchortest.NewLife(c, start).Run(time.Minute), anchortest.NewLife(c, start+1).Run(time.Minute)
	logOf := func(entries []anchor.Entry) *anchor.Log {
		log := anchor.NewLog(c.Genesis)
		log.Append(entries)
		return log
	}
	s, reader := logOf(ours).Summarize(c.Anchor, tiny), logOf(ours[:2])
	prefix := anchor.Prefix{Len: 2, Hash: reader.Hash()}
	must.Pass(t, errors.Join(reader.CheckSummary(verifier, s), reader.CheckBridge(verifier, s, s.BridgeFrom(prefix, c.ID, c.Anchor))))

	other, changed := logOf(theirs).Summarize(c.Anchor, tiny), *s
	changed.Fold = other.Fold
	wantError(t, reader.CheckSummary(verifier, &changed), "not signed")
	wantError(t, reader.CheckBridge(verifier, s, nil), "nothing joins")
	wantError(t, reader.CheckBridge(verifier, s, s.BridgeFrom(prefix, c.ID, c.Key(0))), "not signed")
	wantError(t, reader.CheckBridge(verifier, other, s.BridgeFrom(prefix, c.ID, c.Anchor)), "not signed")
	restored := other.BridgeFrom(anchor.Prefix{Len: 2, Hash: logOf(theirs[:2]).Hash()}, c.ID, c.Anchor)
	for _, err := range []error{reader.CheckBridge(verifier, other, restored), logOf(ours).CheckSummary(verifier, other)} {
		if !errors.Is(err, anchor.ErrDiverged) {
			t.Errorf("a summary of another history gave %v", err)
		}
	}
}

// oldHome returns a folder as version 1 left it after some hours: the log, and no other file.
func oldHome(span time.Duration) (*anchortest.Life, []anchor.Entry, *disk.Memory) {
	life, dir := anchortest.NewLife(anchortest.New(3, 3, time.Minute), start), disk.NewMemory()
	store, entries := must.Get(reclog.Open(dir, reclog.Name{Chain: life.ID, Log: "anchor"}, 256<<10, nil)), life.Run(span)
	for i := range entries {
		must.Get(store.Append(codec.Encode(&entries[i])))
	}
	must.Do(store.Sync())
	return life, entries, dir
}

func wantWhole(t *testing.T, life *anchortest.Life, dir disk.Dir, entries []anchor.Entry) *authority.Authority {
	t.Helper()
	a, err := authority.Load(life.Genesis, life.Anchor, verifier, dir)
	must.Pass(t, err)
	length := uint64(len(entries))
	if a.Log().Len() != length || a.Summary() == nil || a.Log().First() == 0 {
		t.Fatalf("it holds entries %d to %d of %d", a.Log().First(), a.Log().Len(), length)
	}
	for from := uint64(0); from < length; from += 255 {
		if got, err := a.Shelf().Entries(from, 3, length); err != nil || !reflect.DeepEqual(got, entries[from:min(from+3, length)]) {
			t.Fatalf("from entry %d: %v, %v", from, got, err)
		}
	}
	for i := range life.Left {
		if got, want := must.Get(a.Stakes.Standing(life.Key(i).Public())), (anchor.Standing{NextNonce: min(uint64(i/3), 1) + 1}); got != want {
			t.Fatalf("validator %d has left with %+v, not %+v", i, got, want)
		}
	}
	return a
}

func TestAnOldHomeIsSummarizedThoughPowerFailsAtAnyStep(t *testing.T) {
	slow.Test(t)
	life, entries, old := oldHome(150 * time.Minute)
	for writes := 0; ; writes++ {
		dir := old.Clone()
		dir.FailAfter(writes, syscall.EIO)
		_, err := authority.Load(life.Genesis, life.Anchor, verifier, dir)
		wantWhole(t, life, dir.Crash(rand.New(rand.NewPCG(uint64(writes), 0))), entries)
		if err == nil {
			return
		}
	}
}

func TestARestartReadsNoOldFileAndNoCacheIsNeeded(t *testing.T) {
	life, entries, dir := oldHome(150 * time.Minute)
	a := wantWhole(t, life, dir, entries)
	_, err := a.Direct().Register(life.Now, life.Registration(0, 0, 0))
	if !errors.Is(err, authority.ErrNonce) {
		t.Errorf("an old registration was replayed: %v", err)
	}
	entries = append(entries, a.Log().Entries(uint64(len(entries)), 1)...) // the call began an epoch

	bare := dir.Clone()
	must.Do(bare.Remove(logFile))
	must.Get(authority.Load(life.Genesis, life.Anchor, verifier, bare))
	for _, name := range []string{"start", "index", "departed"} {
		short := dir.Clone()
		file := must.Get(short.Open(name))
		must.Do(file.Truncate(must.Get(file.Size()) / 4))
		wantWhole(t, life, short, entries)
	}

	// A backup may hold a start that was written after the log was copied.
	more, mixed := life.Run(70*time.Minute), dir.Clone()
	must.Do(disk.Replace(mixed, "start", disk.Bytes(laterStart(life, slices.Concat(entries[:len(entries)-1], more)))))
	life.Left -= 7
	wantWhole(t, life, mixed, entries)
}

func laterStart(life *anchortest.Life, entries []anchor.Entry) []byte {
	dir := disk.NewMemory()
	must.Get(must.Get(authority.Load(life.Genesis, life.Anchor, verifier, dir)).Direct().TakeBack(entries))
	return must.Get(disk.ReadAll(dir, "start"))
}

func TestAnAnchorWithNoDiskGoesOnFromASummary(t *testing.T) {
	life, entries, old := oldHome(150 * time.Minute)
	was, dir := wantWhole(t, life, old, entries), disk.NewMemory()
	a := must.Get(authority.Load(life.Genesis, life.Anchor, verifier, dir))
	must.Get(a.Direct().TakeBack(entries[:40]))
	must.Pass(t, a.Direct().SkipTo(was.Summary()))
	must.Get(a.Direct().TakeBack(entries[was.Summary().Len():]))

	rebuilt := dir.Clone()
	must.Do(rebuilt.Remove("start"))
	for _, dir := range []disk.Dir{dir.Crash(rand.New(rand.NewPCG(1, 1))), rebuilt} {
		a, length := must.Get(authority.Load(life.Genesis, life.Anchor, verifier, dir)), uint64(len(entries))
		if !reflect.DeepEqual(answers(a.Log()), answers(was.Log())) {
			t.Fatal("it differs from the anchor that lost nothing")
		}
		if got, err := a.Shelf().Entries(30, 100, length); err != nil || !reflect.DeepEqual(got, entries[30:40]) {
			t.Errorf("before the gap: %d entries, %v", len(got), err)
		}
		if _, err := a.Shelf().Entries(1000, 1, length); !errors.Is(err, authority.ErrLost) {
			t.Errorf("in the gap: %v", err)
		}
		for i := range life.Left + 3 {
			key := life.Key(i).Public()
			if got, want := must.Get(a.Stakes.Standing(key)), must.Get(was.Stakes.Standing(key)); got != want && (got.Stake+want.Stake > 0 || got.NextNonce < want.NextNonce) {
				t.Errorf("validator %d has %+v, where it had %+v", i, got, want)
			}
		}
		for _, e := range entries {
			if e.Registration == nil {
				continue
			}
			if _, err := a.Direct().Register(life.Now, *e.Registration); !errors.Is(err, authority.ErrNonce) {
				t.Fatalf("the registration in entry %d was replayed: %v", e.Index, err)
			}
		}
		// A key that left in the gap, and one that is new, can still join.
		for _, i := range []int{3, 1000} {
			must.Get(a.Direct().Register(life.Now, life.Registration(i, 100, must.Get(a.Stakes.Standing(life.Key(i).Public())).NextNonce)))
		}
	}
}

func TestAProofFromBeforeTheSummaryIsRefusedByName(t *testing.T) {
	w := newWorld(t, 3, 4)
	w.authority.SetPeriod(tiny)
	first := w.next(1)
	for range 4 {
		w.accepts(w.next(6)...)
	}
	if err := w.authority.Direct().Prove(w.now, first); !errors.Is(err, anchor.ErrSummarized) || !strings.Contains(err.Error(), "height 1 ") {
		t.Errorf("got %v", err)
	}
}

func TestTermsMustBeFreshSignedAndOfTheirSet(t *testing.T) {
	w := storiedWorld(t)
	q := anchor.Question{Challenge: chain.Hash{1}}
	for reason, change := range map[string]func(*anchor.Terms){
		"":                  func(*anchor.Terms) {},
		"another challenge": func(t *anchor.Terms) { t.Challenge = chain.Hash{} },
		"not signed":        func(t *anchor.Terms) { t.Required-- },
		"not the set":       func(t *anchor.Terms) { t.Validators[0].Stake++ },
	} {
		terms := w.log.Terms(0)
		terms.Challenge = q.Challenge
		terms.Signature = w.Anchor.Sign(terms.Digest(w.ID))
		terms.ListValidators()
		change(terms)
		if err := terms.Check(w.ID, w.Genesis.Anchor, verifier, q); reason != "" {
			wantError(t, err, reason)
		} else if w.must(err); terms.Set.Has(w.Key(0).Public()) {
			t.Error("the terms name a set that the checkpoint has replaced")
		}
	}
}

func TestNoSummaryEndsInACarry(t *testing.T) {
	w := missedDeadline(t)
	w.authority.SetPeriod(tiny)
	carry := w.log.Child(w.forkBlock(), w.forkBlock().Cursor)
	carry.Tip = chain.BatchRef{ID: chain.Hash{1}, Seq: carry.Tip.Seq + 20}
	w.must(w.authority.Direct().Prove(w.now, []chain.Certificate{w.Commit(w.log, w.forkBlock()), w.Commit(w.log, carry)}, w.Custodians(w.log, carry)...))
	if w.accepts(w.next(6)...); w.authority.Summary() != nil {
		t.Fatal("a summary ends at a block that is carrying")
	}
	w.accepts(w.next(6)...)
	if s := w.authority.Summary(); s == nil || s.Last.Proof.Height != carry.Height+6 {
		t.Fatalf("got %+v, want one of the first proof after the carry", s)
	}
}

func TestMisplacedRowsLetNoOldRegistrationInAgain(t *testing.T) {
	life, entries, dir := oldHome(150 * time.Minute)
	wantWhole(t, life, dir, entries)
	const rowBytes = 48
	for _, spared := range []int{0, rowBytes} { // a start reads only the last row
		swapped := dir.Clone()
		disktest.Rewrite(t, swapped, "departed", func(data []byte) []byte {
			end := len(data) - spared
			half := end / rowBytes / 2 * rowBytes
			return slices.Concat(data[half:end], data[:half], data[end:])
		})
		a := must.Get(authority.Load(life.Genesis, life.Anchor, verifier, swapped))
		for _, e := range entries {
			if e.Registration == nil {
				continue
			}
			if _, err := a.Direct().Register(life.Now, *e.Registration); !errors.Is(err, authority.ErrNonce) && !errors.Is(err, reclog.ErrDamaged) {
				t.Fatalf("the registration in entry %d gave %v", e.Index, err)
			}
		}
	}
}

func TestAStartThatFailsKeepsWhatLeadsPastALostFile(t *testing.T) {
	life, entries, dir := oldHome(150 * time.Minute)
	wantWhole(t, life, dir, entries)
	index := must.Get(disk.ReadAll(dir, "index"))
	must.Pass(t, dir.Remove(logFile), dir.Remove("index"))
	_, err := authority.Load(life.Genesis, life.Anchor, verifier, dir)
	wantError(t, err, logFile+" is missing")
	must.Pass(t, disk.Replace(dir, "index", disk.Bytes(index)))
	must.Get(authority.Load(life.Genesis, life.Anchor, verifier, dir))
}

// The anchor signs its summaries anew from its log, and nodes hold those that the last release signed.
func TestALogWithNoRosterGivesTheReleasedSummary(t *testing.T) {
	c := anchortest.New(3, 3, 4*time.Second)
	log := anchor.NewLog(c.Genesis)
	log.Append(anchortest.NewLife(c, start).Run(time.Minute))
	const released = "433da7b9db69c9eb7a72efd98df5a0666bdb5c45d2331f217ac9aebe667dd0b6"
	if got := log.Summarize(c.Anchor, tiny).Digest(c.ID); got.String() != released {
		t.Errorf("the summary's digest is %s", got)
	}
}
