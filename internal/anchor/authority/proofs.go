package authority

import (
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// proofs is what only the leader knows of those that are not logged yet. Provers and validators tell the next leader again.
type proofs struct {
	// taken holds the last block of each good proof, and plain the plain notices that are out.
	taken []chain.Header
	plain []*Pending
	// saved is the most that each validator has said it holds, on the required fork and under the anchor's present key.
	saved map[chain.Key]Saved
}

// Saved is a reader's word on what it holds.
type Saved struct {
	// Entries counts those that it has, and Synced those of them that are on its disk.
	Entries, Synced uint64
	// Noted and Kept are the heights of the notice and the commit on its disk.
	Noted, Kept chain.Height
}

// ForgetProofs ends a member's turn as the leader.
func (a *Authority) ForgetProofs() {
	a.proofs = proofs{}
	a.trimProofs()
}

// trimProofs drops those that the log has passed, or that a new fork has discarded. The agreed announcement stands for its own.
func (a *Authority) trimProofs() {
	p := &a.proofs
	for len(p.taken) > 0 && !a.log.Awaits(p.taken[0]) {
		p.taken = p.taken[1:]
	}
	for len(p.plain) > 0 && !a.log.Awaits(p.plain[0].Block) {
		p.plain = p.plain[1:]
	}
	if n := a.agreed.Announced; n != nil && a.assumed().Awaits(n.Block) {
		p.taken = []chain.Header{n.Block}
	}
}

// assumed is the log as it will be once every proof that was taken is in it.
func (a *Authority) assumed() *anchor.Log {
	if len(a.proofs.taken) == 0 {
		return a.log
	}
	return a.log.Assuming(a.proofs.taken)
}

// Checker checks the proof that follows all that were taken. It may run on another goroutine.
func (a *Authority) Checker() *anchor.Checker { return a.assumed().Checker(a.verifier) }

// AddProof takes a checked proof, and reports whether it is news. It fails if a deadline has passed since the check.
func (a *Authority) AddProof(proof anchor.Proof) (bool, error) {
	last, err := a.assumed().Advance(proof)
	if last == nil {
		return false, err
	}
	taken := a.proofs.taken
	if n := len(taken); n > anchor.MaxProof && last.Height <= taken[n-2].Height+anchor.MaxProof {
		taken = taken[:n-1] // once many wait, one block for each notice to come is enough
	}
	a.proofs.taken = append(slices.Clip(taken), *last)
	return true, nil
}

// nextBlock returns the highest block that may follow a checkpoint in the log, or nil. A longer step than one proof's
// makes receipts' proofs long, so it is taken only to reach a registration that is past its deadline.
func (a *Authority) nextBlock(now chain.Time, checkpoint chain.Header) *chain.Header {
	taken := a.proofs.taken
	count := sort.Search(len(taken), func(i int) bool { return taken[i].Height > checkpoint.Height+anchor.MaxProof })
	for 0 < count && count < len(taken) && a.isLate(now, &taken[count-1]) {
		count++
	}
	if count == 0 || taken[count-1].Height <= checkpoint.Height || a.isLate(now, &taken[count-1]) {
		return nil
	}
	return &taken[count-1]
}

// CountSaver takes a reader's word on what it holds. Its words may come in any order.
func (a *Authority) CountSaver(reader chain.Key, s Saved) {
	if !a.isOnFork(s) || !a.log.SetAt(a.log.Required()).Has(reader) {
		return
	}
	if a.proofs.saved == nil {
		a.proofs.saved = map[chain.Key]Saved{}
	}
	was := a.proofs.saved[reader]
	a.proofs.saved[reader] = Saved{max(was.Entries, s.Entries), max(was.Synced, s.Synced), max(was.Noted, s.Noted), max(was.Kept, s.Kept)}
}

// isOnFork reports that a reader's heights are of the required fork, and its notice of the present key.
func (a *Authority) isOnFork(s Saved) bool {
	return s.Entries > max(a.log.Opening(a.log.Fork()).Index, a.log.HandedOverAt())
}

// NoticeSaved returns the stake that has saved a notice or its block's commit, of the set which a roll call would go by.
func (a *Authority) NoticeSaved(p *Pending) (chain.Stake, *chain.Set) {
	set, countsCommits := a.log.SetAt(a.log.Required()), a.CountsCommits()
	return set.StakeOf(func(key chain.Key) bool {
		saved := a.proofs.saved[key]
		return p.IsSavedBy(saved) || (countsCommits && p.IsKeptBy(saved))
	}), set
}
