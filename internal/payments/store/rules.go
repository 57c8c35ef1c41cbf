package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// ErrNotEnacted comes with ErrInvalid for a change of the rules, a movement or a version of the protocol that the anchor's log does not have. It may yet.
var ErrNotEnacted = errors.New("the anchor's log has not enacted its change of the rules, or confirmed its movements")

// rules is what the store knows of changes, besides those that its states have made. Its slices are replaced, and never changed.
type rules struct {
	first                          chain.LedgerRules
	yielding, transactions, strict atomic.Bool
	// replayable counts the forks that may have arrears.
	replayable                         atomic.Uint64
	returningHolders, finalConversions atomic.Bool

	mu      sync.RWMutex
	enacted []chain.LedgerChange
	escrow  anchor.Escrow
	// unanchored are the stored batches, of any fork, that make a change and are past the final state.
	unanchored []amendingBatch
}

type amendingBatch struct {
	chain.BatchRef
	rules chain.LedgerRules
}

func (r *rules) read() (enacted []chain.LedgerChange, unanchored []amendingBatch) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.enacted, r.unanchored
}

// note keeps a batch among the unanchored if it makes a change.
func (r *rules) note(batch *chain.BatchHeader) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.enacted, batch.Makes); i >= 0 {
		if found := (amendingBatch{batch.Ref(), r.enacted[i].Rules}); !slices.Contains(r.unanchored, found) {
			r.unanchored = append(slices.Clip(r.unanchored), found)
		}
	}
}

func (r *rules) dropThrough(seq uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unanchored = slices.DeleteFunc(slices.Clone(r.unanchored), func(b amendingBatch) bool { return b.Seq <= seq })
}

// Enact takes all the changes that the anchor's log has enacted. The store takes no batch or loan that has any other.
func (b *Store) Enact(changes []chain.LedgerChange) {
	b.rules.mu.Lock()
	b.rules.enacted = changes
	b.rules.mu.Unlock()
	for _, batch := range b.batches.singlesAbove(b.base.Tip.Seq) { // some may be from before this start
		b.rules.note(&batch)
	}
}

// admit refuses a batch that makes a change which is not enacted.
func (r *rules) admit(batch *chain.Batch) error {
	enacted, _ := r.read()
	if change, amends := batch.LedgerChange(); amends && !slices.Contains(enacted, change) {
		return fmt.Errorf("batch %d is %w: %w", batch.Header.Seq, ErrInvalid, ErrNotEnacted)
	}
	return nil
}

// largest returns the most that a rule has ever been, or is to be.
func (r *rules) largest(rule func(*chain.LedgerRules) int) int {
	most := rule(&r.first)
	enacted, _ := r.read()
	for i := range enacted {
		most = max(most, rule(&enacted[i].Rules))
	}
	return most
}

// LargestBatch is the most payments that a batch may hold under any rules, past or enacted. It bounds what peers may send.
func (b *Store) LargestBatch() int {
	return b.rules.roomOf(b.rules.largest(func(r *chain.LedgerRules) int { return r.MaxBatch }))
}

// HeadBook returns the rules of the head state. It never waits.
func (b *Store) HeadBook() *chain.RuleBook { return b.head.Load().Book() }

// HeadRules returns those of a batch that follows the head state.
func (b *Store) HeadRules() chain.LedgerRules { return b.HeadBook().Rules() }

// FinalBook returns the rules of the final state.
func (b *Store) FinalBook() *chain.RuleBook { return b.final.Load().Book() }

// RulesOf returns the rules that a batch was made under. It must be anchored, or a stored descendant of the final state.
func (b *Store) RulesOf(batch chain.BatchRef) chain.LedgerRules {
	anchored, rules := batch.Seq <= b.finalAt().Seq, b.rulesBefore(batch.Seq, batch)
	if anchored {
		return rules
	}
	if replay := b.ReplayOf(batch); replay != nil {
		return rules.WithFees(replay.Fees)
	}
	return rules
}

// RulesAfter returns those of a batch that would follow such a one.
func (b *Store) RulesAfter(batch chain.BatchRef) chain.LedgerRules {
	return b.rulesBefore(batch.Seq+1, batch)
}

// rulesBefore goes by the changes before a batch number, among a batch and its ancestors.
func (b *Store) rulesBefore(until uint64, batch chain.BatchRef) chain.LedgerRules {
	for {
		_, unanchored := b.rules.read()
		book := b.FinalBook()
		last := book.Before(until)
		seq, rules := last.Seq, last.Change.Rules
		for _, a := range unanchored {
			if a.Seq <= seq || a.Seq >= until {
				continue
			}
			if b.batches.descends(a.BatchRef, batch) {
				seq, rules = a.Seq, a.rules
			}
		}
		if book == b.FinalBook() { // or else the path may have been pruned while it was walked
			return rules
		}
	}
}

// Amend makes and saves the child of parent that changes the rules. It is dated as early as it may be, so that
// the next batch is due as if it had not come between. It leaves the head at the parent.
func (b *Store) Amend(parent chain.BatchRef, c chain.LedgerChange) (*chain.Batch, error) {
	if err := b.MoveTo(parent); err != nil {
		return nil, err
	}
	header, known := b.headerOf(parent.ID)
	if !known {
		return nil, settled(parent)
	}
	head, at := b.head.Load(), max(header.Time, c.Date)
	change, err := head.Amend(at, c)
	if err != nil {
		return nil, err
	}
	batch := chain.NewBatch(b.chainID, parent, at, c.Body(), head.Preview(change).Root)
	return batch, b.Add(batch)
}

// FinalRules shows the ledger's rules as of an anchored block.
type FinalRules struct {
	Block chain.Header
	Batch chain.BatchHeader
	Rules chain.RulesProof
}

// ProveRules proves the amendments of the final state. It returns ErrBusy in the middle of a long Finalize.
func (b *Store) ProveRules() (*FinalRules, error) {
	b.lockHashedFinal()
	defer b.finalMu.Unlock()
	final, batch, err := b.restingFinal()
	if err != nil {
		return nil, err
	}
	return &FinalRules{Block: b.finalBlock, Batch: batch, Rules: final.ProveRules()}, nil
}
