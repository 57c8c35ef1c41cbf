package anchor_test

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

func (w *world) listOf(validators ...int) (list anchor.Suspensions) {
	for _, i := range validators {
		list = append(list, anchor.Suspension{Key: w.Key(i).Public(), Cause: anchor.Lost, Since: w.now})
	}
	slices.SortFunc(list, func(a, b anchor.Suspension) int { return a.Key.Compare(b.Key) })
	return list
}

func (w *world) suspend(validators ...int) {
	w.Helper()
	w.must(w.authority.Apply(w.authority.Stakes.DraftSuspensions(w.now, w.listOf(validators...))))
}

func TestARescueAppliesEveryRegistrationAndCostsNoSecondReset(t *testing.T) {
	w := newWorld(t, 6, 6)
	w.accepts(w.next(1)...)
	old := w.next(1)
	w.register(6, 50) // it stays in line, since the suspended keep their seats
	w.suspend(0, 1, 2)
	w.must(w.authority.Apply(w.authority.Draft(w.now, anchor.Rescue())))
	block := w.forkBlock()
	set := w.log.SetAt(block.SetCursor)
	if block.Cursor != 2 || w.log.Required() != 2 || w.log.NextDeadline() != 0 || set.Voting() != 300 || set.Total() != 375 {
		t.Fatalf("the fork block is %+v, of a stake of %d in %d", block, set.Voting(), set.Total())
	}
	if _, err := w.log.LastReset().Set(); err != nil {
		t.Fatalf("a restored anchor could not check the rescue: %v", err)
	}
	w.endEpochs(3)
	w.wantFork(1)
	w.refuses("fork", old...)
	w.refuses("two-thirds", w.Certify(block, set, 2))
	w.accepts(w.Commit(w.log, block))
}

func TestTheCursorsHashCoversTheList(t *testing.T) {
	hashes := map[chain.Hash]bool{}
	for _, list := range [][]int{nil, {0}, {1}, {0, 1}} {
		w := newWorld(t, 6, 6)
		w.suspend(list...)
		hashes[w.log.CursorHash(1)] = true
	}
	if len(hashes) != 4 {
		t.Fatal("two lists give one hash, so a restore could put one in the other's place")
	}
}

func TestASummaryKeepsTheListAtEachCursor(t *testing.T) {
	w := newWorld(t, 6, 6)
	w.authority.SetPeriod(tiny)
	for i, list := range [][]int{{0}, {0, 1}, nil, {2}, {2}, {3}, nil, {4}} {
		w.suspend(list...)
		w.register(5, chain.Stake(101+i))
		w.accepts(w.next(1 + 4*(i%2))...)
		if summary := w.authority.Summary(); summary != nil {
			reader := anchor.NewLog(w.Genesis)
			w.must(reader.StartFrom(summary))
			must.Get(reader.Extend(verifier, w.log.Entries(reader.Len(), 100)))
			for cursor := reader.FirstCursor(); cursor <= reader.Registrations(); cursor++ {
				if want := [][]int{nil, {0}, {0, 1}, nil, {2}, {2}, {3}, nil, {4}}[(cursor+1)/2]; !slices.Equal(reader.SuspendedAt(cursor), w.listOf(want...)) {
					t.Fatalf("at cursor %d a reader of the summary lists %v, want %v", cursor, reader.SuspendedAt(cursor), want)
				}
			}
			if reader.CursorHash(reader.Registrations()) != w.log.Checkpoint().CursorHash {
				t.Fatal("it has another hash of the registrations")
			}
		}
	}
	if w.authority.Summary() == nil {
		t.Fatal("there was no summary")
	}
}

func TestAListThatLeavesNoQuorumIsIgnored(t *testing.T) {
	w := newWorld(t, 6, 6)
	w.suspend(0, 1, 2)
	w.register(3, 0)
	w.register(4, 0)
	if got := w.log.SetAt(2); got.Voting() != 200 || len(w.log.Suspended()) != 0 || w.log.SetAt(3).Voting() != 400 {
		t.Fatalf("the voters have a stake of %d, and then of %d", got.Voting(), w.log.SetAt(3).Voting())
	}
}

func TestReadersRefuseABadList(t *testing.T) {
	w := newWorld(t, 3, 3)
	list := w.listOf(0, 1)
	for reason, entry := range map[string]anchor.Entry{
		"not sorted":      anchor.Suspensions{list[1], list[0]}.Entry(),
		"repeats":         anchor.Suspensions{list[0], list[0]}.Entry(),
		"malformed":       {Fact: &anchor.Fact{Kind: anchor.SuspendedKind, Body: []byte("{"), Binding: true}},
		"must be binding": {Fact: &anchor.Fact{Kind: anchor.RescueKind}},
	} {
		run := []anchor.Entry{entry}
		w.log.Seal(w.Anchor, w.now, run)
		_, err := w.log.CheckExtension(verifier, run)
		wantError(t, err, reason)
	}
}

// A roll call's quorum and a rescue's witnesses are any two groups of twelve equal validators, under any list.
func TestWitnessesShareAThirtiethWithEveryQuorum(t *testing.T) {
	whole := anchortest.New(12, 12, epoch).Genesis.Set()
	in := func(group uint) func(chain.Key) bool {
		return func(key chain.Key) bool { i, member := whole.Index(key); return member && group>>i&1 == 1 }
	}
	for listed := range uint(8) {
		set, seated := whole.Suspending(in(1<<listed-1)), uint(1<<12-1<<listed)
		var quorums, witnesses []uint
		for group := range uint(1 << 12) {
			if group&^seated == 0 && set.IsQuorum(set.StakeOf(in(group))) {
				quorums = append(quorums, group)
			}
			if anchor.AreWitnesses(set, in(group)) {
				witnesses = append(witnesses, group)
			} else if slices.Contains(quorums, group) {
				t.Fatalf("with %d suspended, the quorum %b is no witness", listed, group)
			}
		}
		for _, q := range quorums {
			if i := slices.IndexFunc(witnesses, func(w uint) bool { return 30*bits.OnesCount(w&q) <= 12 }); i >= 0 {
				t.Fatalf("with %d suspended, the quorum %b misses the witnesses %b", listed, q, witnesses[i])
			}
		}
	}
}

func TestTheAnchorLogsOnlyTrueEvidenceAndOnlyOnce(t *testing.T) {
	w := newWorld(t, 3, 3)
	for version := release.FirstProtocol + 1; version <= release.Suspensions; version++ {
		w.ChangeRules(w.log, w.now, chain.Settings{"protocol": fmt.Sprint(version)})
	}
	vote := func(signer int, height chain.Height, value byte) chain.Vote {
		ballot := chain.Ballot{Position: chain.Position{Height: height, Step: chain.Prevote}, Value: chain.Hash{value}}
		return chain.Vote{Ballot: ballot, Signature: w.Key(signer).Sign(ballot.Digest(w.ID))}
	}
	post := func(evidence *chain.Equivocation) (authority.Request, error) {
		stranger := w.Key(9)
		return authority.CheckRequest(w.ID, verifier, anchortest.Signed(w.ID, stranger, anchor.Request{Need: anchor.NeedEvidence, Key: stranger.Public(), Evidence: evidence}))
	}
	against := func(accused int, first, second chain.Vote) *chain.Equivocation {
		return &chain.Equivocation{Validator: w.Key(accused).Public(), First: first, Second: second}
	}
	for _, bad := range []*chain.Equivocation{
		nil, against(0, vote(0, 1, 1), vote(0, 1, 1)), against(0, vote(0, 1, 1), vote(0, 2, 2)), against(0, vote(0, 1, 1), vote(1, 1, 2)),
	} {
		_, err := post(bad)
		wantError(t, err, "evidence must be")
	}
	good, noStake := must.Get(post(against(0, vote(0, 1, 1), vote(0, 1, 2)))), must.Get(post(against(5, vote(5, 1, 1), vote(5, 1, 2))))
	change := w.authority.Requests.DraftFor(w.now, good, noStake, good)
	if len(change.Entries) != 1 {
		t.Fatalf("the anchor logs %d entries", len(change.Entries))
	}
	if w.Write(w.log, w.now, change.Entries[0]); !w.log.HasSignedTwice(w.Key(0).Public()) || w.authority.Requests.DraftFor(w.now, good) != nil {
		t.Fatal("the log lacks the evidence, or takes it again")
	}
}
