package anchor_test

import (
	"cmp"
	"errors"
	"math"
	"reflect"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
)

func wantSameFold(t testing.TB, got, want *anchor.Log) {
	t.Helper()
	summary := func(l *anchor.Log) []any {
		block, _ := l.ForkBlock(l.Fork())
		cursor := l.Registrations()
		return []any{l.Entries(0, math.MaxInt), l.Epoch(), block, l.Anchored(), l.CursorHash(cursor), l.SetAt(cursor).Members()}
	}
	if !reflect.DeepEqual(summary(got), summary(want)) {
		t.Fatalf("log folds to\n%+v\nwant\n%+v", summary(got), summary(want))
	}
}

func TestReadersReachTheAnchorsStateWhateverTheRuns(t *testing.T) {
	w := storiedWorld(t)
	entries := w.entries()
	for size := 1; size <= len(entries); size++ {
		reader := anchor.NewLog(w.Genesis)
		for from := 0; from < len(entries); from += size {
			to := min(from+size, len(entries))
			added, err := reader.Extend(verifier, entries[max(0, from-2):to])
			if w.must(err); !slices.Equal(added, entries[from:to]) {
				t.Fatalf("added %v, want entries %d to %d", added, from, to)
			}
		}
		wantSameFold(t, reader, w.log)
		if added, err := reader.Extend(nil, entries); added != nil || err != nil {
			t.Fatalf("known entries gave %v, %v", added, err)
		}
	}
}

func TestGap(t *testing.T) {
	w := storiedWorld(t)
	if _, err := anchor.NewLog(w.Genesis).Extend(verifier, w.entries()[1:]); !errors.Is(err, anchor.ErrGap) {
		t.Errorf("got %v, want ErrGap", err)
	}
	if got := w.log.Entries(math.MaxUint64, 5); len(got) != 0 {
		t.Errorf("got %v past the end", got)
	}
}

func TestAnyChangeToAnyEntryIsRefused(t *testing.T) {
	w := storiedWorld(t)
	for name, change := range map[string]func(*anchor.Entry){
		"time":      func(e *anchor.Entry) { e.Time++ },
		"index":     func(e *anchor.Entry) { e.Index++ },
		"prev":      func(e *anchor.Entry) { e.Prev[0]++ },
		"signature": func(e *anchor.Entry) { e.Signature[40]++ },
		"emptied":   func(e *anchor.Entry) { e.Registration, e.Proof, e.Epoch = nil, nil, nil },
		"renewal":   func(e *anchor.Entry) { e.Renewal = true },
		"started":   func(e *anchor.Entry) { e.Started = &chain.Key{} },
		"token":     func(e *anchor.Entry) { e.Token = &chain.Hash{} },
		"new":       func(e *anchor.Entry) { e.New = !e.New },
		"proof":     func(e *anchor.Entry) { e.Proof = &chain.Header{Height: 99} },
		"epoch":     func(e *anchor.Entry) { e.Epoch = &anchor.Epoch{Number: 1} },
		"registration's signature": func(e *anchor.Entry) {
			r := *cmp.Or(e.Registration, &chain.Registration{})
			r.Signature[63]++
			e.Registration = &r
		},
	} {
		for i := range w.entries() {
			entries := slices.Clone(w.entries())
			change(&entries[i])
			reader := anchor.NewLog(w.Genesis)
			if _, err := reader.Extend(verifier, entries); err == nil {
				t.Errorf("entry %d was accepted with a changed %s", i, name)
			}
			wantSameFold(t, reader, anchor.NewLog(w.Genesis))
		}
	}
}

func TestSignedEntriesOfTheWrongShape(t *testing.T) {
	w := newWorld(t, 1, 1)
	for reason, e := range map[string]anchor.Entry{
		"holds 0":            {},
		"holds 2":            {Epoch: &anchor.Epoch{}, Proof: &chain.Header{}},
		"must start epoch 0": {Proof: &chain.Header{}},
		"starts epoch 3":     {Epoch: &anchor.Epoch{Number: 3}},
	} {
		e.Prev = w.ID
		e.Signature = w.Anchor.Sign(e.Digest(w.ID))
		_, err := anchor.NewLog(w.Genesis).Extend(verifier, []anchor.Entry{e})
		wantError(t, err, reason)
	}
}

func TestLogOfAnotherChainOrAWipedAnchor(t *testing.T) {
	w := storiedWorld(t)
	_, err := anchor.NewLog(newWorld(t, 2, 4).Genesis).Extend(verifier, w.entries())
	wantError(t, err, "not signed by this chain's anchor")

	wiped := newWorld(t, 3, 4)
	wiped.register(7, 1)
	reader := anchor.NewLog(w.Genesis)
	_, err = reader.Extend(verifier, wiped.entries())
	w.must(err)
	if _, err := reader.Extend(verifier, w.entries()); !errors.Is(err, anchor.ErrDiverged) {
		t.Errorf("got %v, want ErrDiverged", err)
	}
}

func TestHead(t *testing.T) {
	w := storiedWorld(t)
	reader, challenge := anchor.NewLog(w.Genesis), chain.Hash{7}
	head := w.authority.Head(challenge)
	w.must(reader.CheckHead(verifier, head, challenge))
	if last := w.entries()[head.Len-1]; head.Len != w.log.Len() || head.Hash != last.Hash(w.ID) {
		t.Errorf("head %+v does not name the last entry", head)
	}
	wantError(t, reader.CheckHead(verifier, head, chain.Hash{8}), "another challenge")
	replayed, backdated := head, head
	replayed.Challenge = chain.Hash{8}
	backdated.Len--
	wantError(t, reader.CheckHead(verifier, replayed, chain.Hash{8}), "not signed")
	wantError(t, reader.CheckHead(verifier, backdated, challenge), "not signed")
}

// Whatever a peer sends, a reader holds only a prefix of the anchor's log.
func FuzzExtend(f *testing.F) {
	w := storiedWorld(f)
	f.Add(codec.Encode(w.entries()), uint8(0))
	f.Add(codec.Encode(w.entries()[2:5]), uint8(3))
	f.Fuzz(func(t *testing.T, data []byte, known uint8) {
		var entries []anchor.Entry
		if codec.Decode(data, &entries) != nil {
			return
		}
		reader := anchor.NewLog(w.Genesis)
		if _, err := reader.Extend(verifier, w.log.Entries(0, int(known))); err != nil {
			t.Fatal(err)
		}
		_, _ = reader.Extend(verifier, entries)
		if _, err := reader.Extend(verifier, w.entries()); err != nil {
			t.Fatal(err)
		}
		wantSameFold(t, reader, w.log)
	})
}
