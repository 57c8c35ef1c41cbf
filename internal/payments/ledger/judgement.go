package ledger

import (
	"math/bits"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/trie"
)

// A judgement works out all that one transaction would do, and changes nothing. It never reads the batch's time,
// so a transaction that is timely has the same result in a replay. docs/transactions.md has the rules.
type judgement struct {
	*Execution
	t        *tx.Signed
	envelope *tx.Envelope
	step     *tx.Step
	// met is what the table holds against the transaction.
	met obstacle

	payer, sponsor party
	// order and hold are a lasting order's, before the step.
	order tx.Order
	hold  tx.Hold

	payees []int
	// openings counts the new accounts, lasting orders and grants.
	openings, newAccounts int
	fee                   uint64
	// flags are those that the payer gains.
	flags uint64
	edits []trie.Record
}

// A party is the payer or the sponsor.
type party struct {
	*tx.Authority
	index    int
	account  chain.Account
	settings tx.Settings
	grant    tx.Granted
	// fee and sent leave it for good. The holds that the transaction touches have heldBefore, and then heldAfter.
	fee, sent             uint64
	heldBefore, heldAfter uint64
}

// judge takes a handle, the indexes that the state has for its sender and its payee, and the sender's account there.
// The judgement is good until the next call.
func (e *Execution) judge(handle *chain.Payment, from, to int, sender chain.Account, met obstacle) (*judgement, tx.Refusal) {
	t, j := tx.Of(handle), &e.judgement
	*j = judgement{Execution: e, t: t, envelope: t.Envelope(), step: t.Operations(), met: met, payees: j.payees[:0], edits: j.edits[:0]}
	if !j.seat(&j.payer, &j.envelope.Payer, from, sender) {
		return j, tx.RefusedNoPayer
	}
	if refusal := j.mayEnter(); refusal != "" {
		return j, refusal
	}
	j.findPayees(to)
	return j, j.plan()
}

// mayEnter asks all that does not depend on money. What can never change comes first, and then who signed.
func (j *judgement) mayEnter() tx.Refusal {
	for _, check := range [...]func(*judgement) tx.Refusal{
		(*judgement).checkOrder, (*judgement).checkPayer, (*judgement).checkSponsor, (*judgement).checkCutover, (*judgement).checkID,
	} {
		if refusal := check(j); refusal != "" {
			return refusal
		}
	}
	return ""
}

func (j *judgement) plan() tx.Refusal {
	for _, plan := range [...]func(*judgement) tx.Refusal{
		(*judgement).planMigration, (*judgement).planOrder, (*judgement).planGrant, (*judgement).planFee, (*judgement).planSpending,
		(*judgement).planEnds, (*judgement).planControl, (*judgement).checkFunds, (*judgement).checkCap,
	} {
		if refusal := plan(j); refusal != "" {
			return refusal
		}
	}
	return ""
}

// seat reports whether the party has an account, given what the state has of it.
func (j *judgement) seat(p *party, who *tx.Authority, found int, account chain.Account) bool {
	*p = party{Authority: who, index: j.resolve(found, &who.Account), account: account}
	if p.index == absent {
		return false
	}
	if j.own != nil {
		p.account = j.account(account, p.index)
	}
	if p.account.NoPlain() {
		p.settings = tx.ReadSettings(j.read(p, tx.KindSettings, chain.OrderKey{}))
	}
	return true
}

func (j *judgement) read(p *party, kind tx.Kind, key chain.OrderKey) []byte {
	return j.lasting.get(tx.RecordKey(uint32(p.index), kind, key))
}

// write is not seen by read. Of two for one record, the later holds.
func (j *judgement) write(p *party, kind tx.Kind, key chain.OrderKey, value []byte) {
	j.edits = append(j.edits, trie.Record{Key: tx.RecordKey(uint32(p.index), kind, key), Value: value})
}

// findPayees takes the state's index of the first.
func (j *judgement) findPayees(first int) {
	transfers := j.step.Transfers
	j.payees = resized(j.payees, len(transfers))
	if len(transfers) > 0 {
		j.payees[0] = first
	}
	for from := 1; from < len(transfers); from += window {
		var addresses [window]chain.Key
		indexes := j.payees[from:min(from+window, len(transfers))]
		for i := range indexes {
			addresses[i], indexes[i] = transfers[from+i].To, absent
		}
		j.state.findRest(addresses[:len(indexes)], indexes)
	}
	var strangers []chain.Key
	for i := range transfers {
		if j.resolve(j.payees[i], &transfers[i].To) == absent {
			strangers = append(strangers, transfers[i].To)
		}
	}
	slices.SortFunc(strangers, chain.Key.Compare)
	j.newAccounts = len(slices.Compact(strangers))
	j.openings = j.newAccounts
}

func (j *judgement) feePayer() *party {
	if j.envelope.Sponsor != nil {
		return &j.sponsor
	}
	return &j.payer
}

func (j *judgement) planFee() tx.Refusal {
	overFee, fees := bits.Mul64(j.rules.Fee, uint64(j.t.Weight()))
	overOpening, openingFees := bits.Mul64(j.rules.OpeningFee, uint64(j.openings))
	fee, fits := add(fees, openingFees)
	if j.ending != nil {
		var refusal tx.Refusal
		if fee, refusal = j.feeAgain(fee); refusal != "" {
			return refusal
		}
	}
	if !fits || overFee|overOpening != 0 || fee > j.envelope.MaxFee {
		return tx.RefusedMaxFee
	}
	j.fee, j.feePayer().fee = fee, fee
	return ""
}

func add(a, b uint64) (sum uint64, fits bool) {
	sum, carry := bits.Add64(a, b, 0)
	return sum, carry == 0
}

// reserve adds to the party's holds, and reports whether they could still be money.
func (p *party) reserve(amount uint64) (fits bool) {
	p.heldAfter, fits = add(p.heldAfter, amount)
	return fits
}

// covered counts on the holds that are freed, and not on what the party pays itself.
func (p *party) covered() bool {
	spent, fits := add(p.fee, p.sent)
	needed, fitsToo := add(spent, p.heldAfter)
	return fits && fitsToo && needed <= p.account.Balance+p.heldBefore
}

func (j *judgement) checkFunds() tx.Refusal {
	switch {
	case !j.payer.covered():
		return tx.RefusedFunds
	case !j.sponsor.covered():
		return tx.RefusedSponsor
	case j.size+len(j.step.Transfers) > mostOpened && j.newAccounts > 0:
		return tx.RefusedFull
	}
	return ""
}

// checkCap comes last, since only a Strict execution heeds it. It goes by the batch's parent, so a batch may pass the cap.
func (j *judgement) checkCap() tx.Refusal {
	isFull := func(kind tx.Kind) bool {
		return j.lasting.trie.BytesUnder(tx.Query{Kind: kind}.Prefix(uint32(j.payer.index))) > tx.MaxKindBytes
	}
	if (j.step.Grant != nil && isFull(tx.KindGrant)) || (j.envelope.Steps > 1 && j.begins() && isFull(tx.KindHold)) {
		return tx.RefusedCap
	}
	return ""
}
