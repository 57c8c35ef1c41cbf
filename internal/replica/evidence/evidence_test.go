package evidence

import (
	"log/slog"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/consensus"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/keys"
)

const locksKnownAt = 2_000_000

// A rig is validator 0 of four at height 1, with the node and the rounds around its book.
type rig struct {
	Node
	book  *Book
	world *anchortest.Chain
	queue *jobstest.Queue
	clock alarm.Alarm
	block chain.Header
	round chain.Round

	commits, doubles, verified, shown int
}

func (r *rig) Round() chain.Round                 { return r.round }
func (r *rig) Wish() chain.Round                  { return r.round }
func (r *rig) LocksKnownAt() chain.Time           { return locksKnownAt }
func (r *rig) NotePrevoteQuorum(chain.Ballot)     {}
func (r *rig) CheckNext(chain.Header) error       { return nil }
func (r *rig) Prevoted(*chain.Certificate, bool)  {}
func (r *rig) Committed(*chain.Certificate)       { r.commits++ }
func (r *rig) Equivocated(chain.Equivocation)     { r.doubles++ }
func (r *rig) Send(chain.Key, *wire.Message)      { r.shown++ }
func (r *rig) Gone(key chain.Key) bool            { return key == r.key(0) }
func (r *rig) Checked(chain.Key, chain.Vote) bool { return false }

func (r *rig) Verify(_ chain.Key, cert *chain.Certificate, done func(bool)) {
	r.verified++
	done(cert.Verify(r.world.ID, r.book.cfg.Set, keys.Verifier{}) == nil)
}

func newRig() *rig {
	r := &rig{world: anchortest.New(4, 4, time.Minute), queue: jobstest.New()}
	log := anchor.NewLog(r.world.Genesis)
	r.block = log.Child(r.world.Genesis.Header(), 0)
	r.clock.Set(1_000_000)
	r.book = New(Config{
		ChainID: r.world.ID, Self: r.key(0), Height: 1, Set: log.SetAt(0), Verifier: keys.Verifier{}, Tally: consensus.NewTally(log.SetAt(0)),
		Rounds: r, Clock: &r.clock, Jobs: r.queue.Runner, Log: slog.New(slog.DiscardHandler), Node: r,
	})
	r.book.AddCandidate(r.block)
	return r
}

func (r *rig) key(i int) chain.Key { return r.world.Key(i).Public() }

func (r *rig) vote(signer int, value chain.Hash) chain.Vote {
	ballot := chain.Ballot{Position: r.book.position(0, chain.Precommit), Value: value}
	return chain.Vote{Ballot: ballot, Signature: r.world.Key(signer).Sign(ballot.Digest(r.world.ID))}
}

func (r *rig) prevotes(round chain.Round, signers int) *chain.Certificate {
	cert := &chain.Certificate{Header: r.block, Round: round, Step: chain.Prevote}
	r.world.Sign(cert, r.book.cfg.Set, signers)
	return cert
}

func TestAForgedVoteDelaysACommitButDoesNotPreventIt(t *testing.T) {
	r := newRig()
	for from, signer := range []int{0, 0, 2, 3} {
		if r.commits > 0 {
			t.Fatalf("%d votes, of which one is forged, made a commit", from)
		}
		r.book.OnVote(r.key(from), r.vote(signer, r.block.Hash()))
		r.book.Certify()
		r.book.Certify()
		r.queue.Drain()
	}
	if r.commits != 1 {
		t.Errorf("it committed %d times", r.commits)
	}
}

func TestAClosedBookCommitsNothing(t *testing.T) {
	r := newRig()
	for i := range 3 {
		r.book.OnVote(r.key(i), r.vote(i, r.block.Hash()))
	}
	r.book.Certify()
	checks := r.queue.Len()
	r.book.Close()
	r.queue.Drain()
	if checks != 1 || r.commits > 0 {
		t.Errorf("%d checks led to %d commits", checks, r.commits)
	}
}

func TestAFalseChargeHidesNoTrueOne(t *testing.T) {
	r := newRig()
	first, second, forged := r.vote(3, chain.Hash{1}), r.vote(3, chain.Hash{2}), r.vote(1, chain.Hash{2})
	r.book.Accuse(r.key(1), r.key(3), first, forged)
	r.book.Accuse(r.key(1), r.key(3), first, second)
	r.queue.Drain()
	if r.doubles > 0 {
		t.Fatal("it believed a forgery, or gave its sender a second check")
	}
	r.book.Accuse(r.key(2), r.key(3), first, second)
	r.book.Accuse(r.key(0), r.key(3), first, second)
	r.queue.Drain()
	if r.doubles != 1 {
		t.Errorf("it reported the validator %d times", r.doubles)
	}
}

func TestOnlyABetterQuorumFromAnUnspoiledValidatorIsChecked(t *testing.T) {
	r := newRig()
	liar, honest, guest := &peers.Peer{Key: r.key(1)}, &peers.Peer{Key: r.key(2)}, &peers.Peer{Key: chain.Key{9}}
	r.book.OnValid(guest, r.prevotes(5, 3))
	r.book.OnValid(liar, r.prevotes(5, 2))
	r.book.OnValid(liar, r.prevotes(5, 3))
	r.book.OnValid(honest, r.prevotes(2, 3))
	r.book.OnValid(honest, r.prevotes(1, 3))
	if r.verified != 2 || r.book.ValidRank() != 3 {
		t.Errorf("it checked %d, and holds rank %d", r.verified, r.book.ValidRank())
	}
}

func TestALockIsShownUntilTheProposerHasIt(t *testing.T) {
	r := newRig()
	r.round = 1
	r.book.Learn(r.prevotes(0, 3))
	for tick := range 8 {
		if tick == 4 {
			r.book.OnStatus(r.key(1), &wire.Status{Valid: 1})
		}
		r.book.ShowLock(func(chain.Round) chain.Key { return r.key(1) })
		r.clock.Set(r.clock.Now().Add(showLockEvery / 2))
	}
	if r.shown != 2 {
		t.Errorf("it was shown %d times", r.shown)
	}
}

func TestAProposerWaitsForAClaimedLockButNotForEver(t *testing.T) {
	r := newRig()
	r.round = 1
	for i := 1; i < 4; i++ {
		if r.book.KnowsLocks() {
			t.Fatalf("it has not heard from validator %d", i)
		}
		r.book.OnStatus(r.key(i), &wire.Status{Wish: 1})
	}
	knew := r.book.KnowsLocks()
	r.book.OnStatus(r.key(3), &wire.Status{Wish: 1, Valid: 1})
	waits := !r.book.KnowsLocks()
	r.clock.Set(locksKnownAt)
	if !knew || !waits || !r.book.KnowsLocks() {
		t.Errorf("knew=%t, and waits=%t for a claim", knew, waits)
	}
}
