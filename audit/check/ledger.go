package check

import (
	"cmp"
	"errors"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const unseenBatches = "unchecked: batches whose time and hashes were not seen"

type slot struct {
	from  spec.Hash
	nonce uint64
}

// outcome is a payment's place on the final chain.
type outcome struct {
	spec.Result
	height uint64
	batch  spec.Hash
}

type ledgerView struct {
	batches         map[spec.Hash]spec.Batch
	batchHeaders    map[spec.Hash]spec.BatchHeader
	batchTimes      map[spec.Hash]uint64
	anchoredHeights map[spec.Hash]uint64       // of each batch on the final chain
	states          map[spec.Hash]*spec.Ledger // after each batch
	firstTip        spec.Hash
	outcomes        map[spec.Hash]outcome
	usedBy          map[slot]outcome
	sent            map[spec.Hash]spec.Payment // those that are validly signed
	yielded         []outcome                  // in any batch, and with no height
}

// checkLedger replays every batch, discarded ones too, on the audit's own ledger.
func (a *audit) checkLedger() {
	a.ledgerView = ledgerView{
		batches: map[spec.Hash]spec.Batch{}, batchHeaders: map[spec.Hash]spec.BatchHeader{}, states: map[spec.Hash]*spec.Ledger{},
		outcomes: map[spec.Hash]outcome{}, usedBy: map[slot]outcome{}, sent: map[spec.Hash]spec.Payment{},
	}
	a.orderView = orderView{entered: map[spec.Hash][]outcome{}, signed: map[spec.Hash]spec.Payment{}}
	for _, p := range a.Orders {
		a.signed[p.Digest(a.chain)] = p
	}
	for _, p := range a.Sent {
		if id := p.Digest(a.chain); spec.Verify(p.From, id, p.Signature) {
			a.sent[id] = p
		}
	}
	for _, batch := range a.Batches {
		a.batches[batch.ID] = batch
	}
	for _, header := range a.BatchHeaders {
		a.batchHeaders[header.ID()] = header
	}
	for _, proof := range a.Proofs {
		for _, header := range proof.Batches {
			a.batchHeaders[header.ID()] = header
		}
	}
	a.findBatchTimes()
	a.firstTip = a.Genesis.Batch().ID()
	a.states[a.firstTip] = a.Opening
	a.checkRoot(a.Genesis.Batch(), a.Opening)
	a.walkFinalChain()
	for _, batch := range a.Batches {
		a.checkBatchHeader(batch)
		if a.stateAfter(batch.ID) == nil {
			a.count("unchecked: batches whose ancestors were not seen")
		}
	}
}

// findBatchTimes takes a node's word for a batch whose header was not heard. The next ledger root shows whether that was true.
func (a *audit) findBatchTimes() {
	a.batchTimes = map[spec.Hash]uint64{}
	for _, block := range a.Blocks {
		if n := len(block.Batches); n > 0 && block.Time != 0 {
			a.batchTimes[block.Batches[n-1]] = block.Time
		}
	}
	for id, header := range a.batchHeaders {
		a.batchTimes[id] = header.Time
	}
}

// walkFinalChain holds the first half of the fourth promise.
func (a *audit) walkFinalChain() {
	tip := a.firstTip
	a.anchoredHeights = map[spec.Hash]uint64{tip: 0}
	for height := uint64(1); a.final[height].Height == height; height++ {
		for _, id := range a.final[height].Batches {
			batch, ok := a.batches[id]
			if !ok {
				a.violate(Finality, "no node served batch %v of anchored block %d", id, height)
			} else if batch.Parent != tip {
				a.violate(Ledger, "batch %v of anchored block %d does not extend %v", id, height, tip)
			}
			tip, a.anchoredHeights[id] = id, height
			for _, result := range batch.Signed() {
				a.count("payments anchored")
				a.outcomes[result.ID] = outcome{result, height, id}
				if batch.Moves() || result.OfTransaction() {
					continue
				} else if result.NamesOrder() {
					a.entered[result.From] = append(a.entered[result.From], a.outcomes[result.ID])
					continue
				}
				at := slot{result.From, result.Nonce}
				if first, again := a.usedBy[at]; again {
					a.violate(AtMostOnce, "one nonce is used by payment %v at height %d and by %v at %d", first.ID, first.height, result.ID, height)
				}
				a.usedBy[at] = a.outcomes[result.ID]
			}
		}
	}
}

func (a *audit) stateAfter(id spec.Hash) *spec.Ledger {
	state, done := a.states[id]
	batch, ok := a.batches[id]
	if done || !ok {
		return state
	}
	a.states[id] = nil // ends a cycle of parents
	if state = a.stateAfter(batch.Parent); state == nil {
		return nil
	}
	time, dated := a.batchTimes[id]
	if !dated && slices.ContainsFunc(batch.Payments, spec.Result.NamesOrder) {
		if _, anchored := a.anchoredHeights[id]; anchored {
			a.violate(Coverage, "the time of anchored batch %v was not seen, so its orders can't be replayed", id)
		}
		return nil
	}
	if len(batch.Payments) > 0 {
		state = state.Clone()
	}
	if batch.ChangesRules() {
		a.states[id] = a.amend(state, batch)
		return a.states[id]
	} else if batch.Moves() {
		a.states[id] = a.move(state, batch)
		return a.states[id]
	}
	yields := spec.Yields{}
	a.beginReplay(state, batch)
	for i := len(batch.Payments) - len(batch.Signed()); i < len(batch.Payments); i++ {
		result := batch.Payments[i]
		if result.OfTransaction() {
			i += a.transact(state, id, batch.Payments[i:], time/1000) - 1
			continue
		}
		if result.Digest(a.chain) != result.ID || a.sent[result.ID] != result.Payment && !spec.Verify(result.From, result.ID, result.Signature) {
			a.violate(Ledger, "batch %v holds payment %v, which its sender did not sign", id, result.ID)
		}
		if !result.Paid && state.Covers(&a.Genesis, result.Payment) {
			a.yielded = append(a.yielded, outcome{Result: result, batch: id})
		}
		switch want, err := state.Apply(&a.Genesis, result, time/1000, yields); {
		case errors.Is(err, spec.ErrNonceUsed) || errors.Is(err, spec.ErrOrderOver):
			a.violate(AtMostOnce, "batch %v holds payment %v, but %v", id, result.ID, err)
		case err != nil:
			a.violate(Ledger, "batch %v holds payment %v, but %v", id, result.ID, err)
		case want.Paid != result.Paid || want.Opened != result.Opened:
			a.violate(Ledger, "batch %v says paid=%t of payment %v, and the audit's ledger says otherwise", id, result.Paid, result.ID)
		}
	}
	for sender := range yields {
		a.violate(Ledger, "batch %v says that %v could not spare a payment's money, and the audit's ledger says otherwise", id, sender)
	}
	if batch.Replays() {
		state.EndReplay(&a.Genesis, a.seqOf(id), time)
	}
	state.Table.EndBatch(state.Rules(&a.Genesis).OrderTable)
	a.states[id] = state
	return state
}

// amend returns nil if the batch's time, which the ledger's root then depends on, was not seen.
func (a *audit) amend(state *spec.Ledger, batch spec.Batch) *spec.Ledger {
	time, dated := a.batchTimes[batch.ID]
	if _, anchored := a.anchoredHeights[batch.ID]; !dated && anchored {
		a.violate(Coverage, "the time of anchored batch %v was not seen, so its change of rules can't be replayed", batch.ID)
	}
	if !dated {
		return nil
	}
	if err := state.Amend(batch, a.seqOf(batch.ID), time); err != nil {
		a.violate(Ledger, "batch %v of time %d changes the rules, but %v", batch.ID, time, err)
	}
	return state
}

// rulesOf gives those of genesis for a batch whose ancestors were not seen. Movements pay no fee.
func (a *audit) rulesOf(batch spec.Batch) spec.Rules {
	if batch.Moves() {
		return spec.Rules{MaxBatch: spec.MaxMovements}
	}
	rules := cmp.Or(a.stateAfter(batch.Parent), a.Opening).Rules(&a.Genesis)
	if batch.Replays() {
		rules.MaxBatch = spec.ReplayEntries + max(rules.MaxBatch, spec.LeastReplay)
		return batch.Replay().Restate(rules)
	}
	return rules
}

func (a *audit) checkBatchHeader(batch spec.Batch) {
	header, ok := a.batchHeaders[batch.ID]
	if a.count("batches"); !ok {
		a.count(unseenBatches)
		return
	}
	body, receipts := batch.Hashes()
	if header.BodyHash != body || header.ReceiptsRoot != receipts || header.Parent != batch.Parent ||
		header.Count != uint64(len(batch.Payments)) || header.Count > a.mostEntries(batch) {
		a.violate(Ledger, "batch %v is not what its ID is the hash of, or is too large", batch.ID)
	}
	if state := a.stateAfter(batch.ID); state != nil {
		a.checkRoot(header, state)
	}
	if header.Time < a.batchHeaders[batch.Parent].Time {
		a.violate(Ledger, "batch %v is dated before its parent", batch.ID)
	}
	for _, result := range batch.Signed() {
		if result.ExpiredAt(header.Time) && !batch.ChangesRules() {
			a.violate(Ledger, "batch %v of time %d holds payment %v, which expired at %d", batch.ID, header.Time, result.ID, result.Expiry())
		}
	}
}

func (a *audit) checkRoot(header spec.BatchHeader, state *spec.Ledger) {
	if len(a.Opening.Order) < a.Wallets+1 {
		a.count("unchecked: ledger roots, as the chain has wallets that the audit doesn't use")
	} else if a.count("ledger roots"); state.Root() != header.LedgerRoot {
		a.violate(Ledger, "batch %v has a ledger root that the audit's ledger does not give", header.ID())
	}
}

// stateAt is the ledger as of a block, or nil if the record doesn't show it.
func (a *audit) stateAt(hash spec.Hash) *spec.Ledger {
	block, ok := a.blocks[hash]
	switch header, known := a.headers[hash]; {
	case known:
		return a.stateAfter(header.Tip.ID)
	case !ok:
		return nil
	case len(block.Batches) > 0:
		return a.stateAfter(block.Batches[len(block.Batches)-1])
	case block.Height == 1:
		return a.Opening
	case a.blocks[block.Parent].Height+1 != block.Height:
		return nil
	}
	return a.stateAt(block.Parent)
}

func (a *audit) checkAccounts() {
	for _, answer := range a.Accounts {
		a.count("balances")
		if !a.anchoredBy(answer.Final.Height, answer.Answered) {
			a.violate(Finality, "%s gave a final balance as of block %d, which was not anchored", a.who(answer.Call), answer.Final.Height)
		} else if block, ok := a.final[answer.Final.Height]; answer.Final.Height == 0 {
			a.checkBalance(answer, answer.Final, nil, nil)
		} else if !ok {
			a.count("unchecked: balances as of a block that was not seen")
		} else {
			a.checkBalance(answer, answer.Final, []spec.Hash{block.Hash}, nil)
		}
		// The answer names no fork, so any block at that height will do.
		var candidates []spec.Hash
		var unseen []place
		for fork := uint64(0); a.openedBy(fork, answer.Answered); fork++ {
			if c, ok := a.commits[place{fork, answer.Committed.Height}]; ok {
				candidates = append(candidates, c.hash)
			} else if answer.Covers == nil || fork >= answer.Covers.Fork {
				unseen = append(unseen, place{fork, answer.Committed.Height})
			}
		}
		a.checkBalance(answer, answer.Committed, candidates, unseen)
	}
}

// mayHaveMissed says whether a block could have been committed at a place, and left no trace in the record.
// The survey does not see discarded blocks or pruned ones, so only a fork's votes show where it ended.
func (a *audit) mayHaveMissed(at place) bool {
	onFork := at.fork == 0 || at.height > a.resets[at.fork-1].Checkpoint.Height
	_, anchored := a.final[at.height]
	discarded := at.fork < uint64(len(a.resets)) && at.height > a.resets[at.fork].Checkpoint.Height
	return at.height > 0 && onFork && (discarded || !anchored) && !slices.ContainsFunc(a.Votes, func(v record.Vote) bool { return v.Fork == at.fork })
}

func (a *audit) checkBalance(answer record.Account, said record.AccountState, candidates []spec.Hash, unseen []place) {
	var possible []spec.Account
	if said.Height == 0 {
		possible = append(possible, a.Opening.Accounts[answer.Address])
	}
	for _, hash := range candidates {
		state := a.stateAt(hash)
		if state == nil {
			a.count("unchecked: balances as of a block that was not seen")
			return
		}
		possible = append(possible, state.Accounts[answer.Address])
	}
	switch {
	case slices.Contains(possible, said.Account):
	case slices.ContainsFunc(unseen, a.mayHaveMissed):
		a.violate(Coverage, "%s gave a balance as of block %d, which can't be judged: no vote was heard on a fork that may have had one", a.who(answer.Call), said.Height)
	default:
		a.violate(Ledger, "%s gave %+v for %v, and the audit's ledger has %+v", a.who(answer.Call), said, answer.Address, possible)
	}
}
