package authority

import (
	"slices"
	"sort"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// Proofs takes each from its check, through its notice, to its entry. Only the leader knows of those that are not
// logged yet, so provers and validators tell the next leader again.
type Proofs struct {
	*drafter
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
func (ps *Proofs) ForgetProofs() {
	*ps = Proofs{drafter: ps.drafter}
	ps.trimProofs()
}

// trimProofs drops those that the log has passed, or that a new fork has discarded. The agreed announcement stands for its own.
func (ps *Proofs) trimProofs() {
	for len(ps.taken) > 0 && !ps.log.Awaits(ps.taken[0]) {
		ps.taken = ps.taken[1:]
	}
	for len(ps.plain) > 0 && !ps.log.Awaits(ps.plain[0].Block) {
		ps.plain = ps.plain[1:]
	}
	if n := ps.agreed.Announced; n != nil && ps.assumed().Awaits(n.Block) {
		ps.taken = []chain.Header{n.Block}
	}
}

// assumed is the log as it will be once every proof that was taken is in it.
func (ps *Proofs) assumed() *anchor.Log {
	if len(ps.taken) == 0 {
		return ps.log
	}
	return ps.log.Assuming(ps.taken)
}

// Checker checks the proof that follows all that were taken. It may run on another goroutine.
func (ps *Proofs) Checker() *anchor.Checker { return ps.assumed().Checker(ps.verifier) }

// AddProof takes a checked proof, and reports whether it is news. It fails if a deadline has passed since the check.
func (ps *Proofs) AddProof(proof anchor.Proof) (bool, error) {
	last, err := ps.assumed().Advance(proof)
	if last == nil {
		return false, err
	}
	taken := ps.taken
	if n := len(taken); n > anchor.MaxProof && last.Height <= taken[n-2].Height+anchor.MaxProof {
		taken = taken[:n-1] // once many wait, one block for each notice to come is enough
	}
	ps.taken = append(slices.Clip(taken), *last)
	return true, nil
}

// nextBlock returns the highest block that may follow a checkpoint in the log, or nil. A longer step than one proof's
// makes receipts' proofs long, so it is taken only to reach a registration that is past its deadline.
func (ps *Proofs) nextBlock(now chain.Time, checkpoint chain.Header) *chain.Header {
	taken := ps.taken
	count := sort.Search(len(taken), func(i int) bool { return taken[i].Height > checkpoint.Height+anchor.MaxProof })
	for 0 < count && count < len(taken) && ps.isLate(now, &taken[count-1]) {
		count++
	}
	if count == 0 || taken[count-1].Height <= checkpoint.Height || ps.isLate(now, &taken[count-1]) {
		return nil
	}
	return &taken[count-1]
}

// CountSaver takes a reader's word on what it holds. Its words may come in any order.
func (ps *Proofs) CountSaver(reader chain.Key, s Saved) {
	if !ps.isOnFork(s) || !ps.log.SetAt(ps.log.Required()).Has(reader) {
		return
	}
	if ps.saved == nil {
		ps.saved = map[chain.Key]Saved{}
	}
	was := ps.saved[reader]
	ps.saved[reader] = Saved{max(was.Entries, s.Entries), max(was.Synced, s.Synced), max(was.Noted, s.Noted), max(was.Kept, s.Kept)}
}

// isOnFork reports that a reader's heights are of the required fork, and its notice of the present key.
func (ps *Proofs) isOnFork(s Saved) bool {
	return s.Entries > max(ps.log.Opening(ps.log.Fork()).Index, ps.log.HandedOverAt())
}

// NoticeSaved returns the stake that has saved a notice or its block's commit, of the set which a roll call would go by.
func (ps *Proofs) NoticeSaved(p *Pending) (chain.Stake, *chain.Set) {
	set, countsCommits := ps.log.SetAt(ps.log.Required()), ps.CountsCommits()
	return set.StakeOf(func(key chain.Key) bool {
		saved := ps.saved[key]
		return p.IsSavedBy(saved) || (countsCommits && p.IsKeptBy(saved))
	}), set
}
