package sim

import (
	"crypto/sha256"
	"math"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// rival swaps the forger's own proposal for another, signed for the same round.
// change edits the proposal, and returns its fresh batch, if it has one.
func rival(change func(forger, *wire.Proposal) *chain.Batch) func(forger, *wire.Message) bool {
	return func(f forger, m *wire.Message) bool {
		if m.Proposal == nil {
			return false
		}
		if vote := m.Proposal.Vote(); !f.w.verifier().Verify(vote.Claim(f.w.chainID, f.p.id)) {
			return false
		}
		variant := f.variants[m.Proposal.Signature]
		if variant == nil {
			p := &wire.Proposal{Header: m.Proposal.Header, Round: m.Proposal.Round}
			variant = &wire.Message{Proposal: p, Batch: change(f, p)}
			if b := variant.Batch; b != nil {
				p.Header.Tip, p.Header.Carrying, p.Batch = b.Header.Ref(), false, &b.Header
				f.w.model.bodies[b.Header.ID()] = b
				if b.Len() > 0 && f.w.dice.chance(0.3) {
					f.shardBatch(variant)
				}
			}
			p.Signature = f.sign(p.Vote().Ballot).Signature
			f.w.model.sawHeader(p.Header)
			f.variants[m.Proposal.Signature] = variant
			for _, n := range f.w.nodes {
				if n.byzantine && n.running() {
					f.endorse(n.process, p.Header, p.Round)
				}
			}
		}
		*m = *variant
		if shards := f.shards[m.Proposal]; shards != nil {
			m.Shard, m.Relay = &shards[f.w.dice.IntN(len(shards))], true
		}
		return true
	}
}

// shardBatch has a proposal's batch go out as shards or as a part, which may be those of another body.
func (f forger) shardBatch(m *wire.Message) {
	body := m.Batch.Content()
	if f.w.dice.chance(0.5) {
		f.streamBatch(m)
		return
	}
	if f.w.dice.chance(0.3) {
		body = f.flip(body)
	}
	m.Proposal.Shards, f.shards[m.Proposal] = shard.Split(body, f.w.dice.between(1, 4))
	m.Batch = nil
}

// streamBatch sends a batch's payments, forged or not, as a run or spelled out, in one part that ends the batch.
func (f forger) streamBatch(m *wire.Message) {
	p, payments := m.Proposal, madeOf(m.Batch)
	step := &pack.Step{Parent: p.Batch.ParentRef(), Time: p.Batch.Time, Last: true}
	run, _ := f.p.store.Pack(nil, payments, 0)
	sent := []*wire.Message{{Run: run}}
	if step.Picks = []pack.Pick{{Run: pack.Name(run)}}; f.w.dice.chance(0.5) {
		step.Picks, step.Spelled, sent = nil, run, nil
	}
	ahead := f.part(wire.Part{Fork: p.Header.Fork, Height: p.Header.Height, Round: p.Round}, step.Encode())
	for _, n := range f.w.nodes {
		for _, m := range append(sent, ahead) {
			f.w.transmit(f.p, n, m)
		}
	}
	p.Parts, m.Batch = []shard.Layout{ahead.Part.Shards}, nil
}

func (f forger) parent(p *wire.Proposal) chain.Header {
	return f.w.model.decided[slot{p.Header.Fork, p.Header.Height - 1}]
}

// freshBatch builds on the proposal's parent, with whichever candidates the production ledger lets in.
func (f forger) freshBatch(p *wire.Proposal, candidates []chain.Payment) *chain.Batch {
	tip := f.parent(p).Tip
	if !f.stock(tip.ID) {
		return nil
	}
	return f.batchOn(tip, candidates)
}

// batchOn needs the tip to be in stock.
func (f forger) batchOn(tip chain.BatchRef, candidates []chain.Payment) *chain.Batch {
	batch, err := f.forge.Build(tip, f.w.now+chain.Time(f.w.dice.IntN(100)), candidates, f.w.plan.maxBatch)
	f.w.must(err)
	return batch
}

// ownRulesOn makes a batch that is valid but for a change of rules which nobody has approved. It needs the tip to be in stock.
func (f forger) ownRulesOn(tip chain.BatchRef) *chain.Batch {
	state := f.w.model.batch(tip.ID)
	change := chain.LedgerChange{Number: state.change + 1, Rules: state.rules}
	change.Rules.Fee += 100
	f.forge.Enact([]chain.LedgerChange{change})
	batch, err := f.forge.Amend(tip, change)
	f.w.must(err)
	return batch
}

// ownMoneyOn is ownRulesOn for a deposit that the anchor has not made.
func (f forger) ownMoneyOn(tip chain.BatchRef) *chain.Batch {
	f.w.must(f.forge.MoveTo(tip))
	deposit, before := chain.Movement{Kind: chain.MovementDeposit, ID: "forged", To: f.w.wallets.keys[0].Public(), Amount: 1}, f.forge.HeadBook().Supply
	after, err := before.After(new(deposit.Entry(0)))
	f.w.must(err)
	f.forge.FollowEscrow(anchor.Escrow{Base: before, Held: []anchor.HeldMovement{{Movement: deposit, After: after}}, Confirmed: after.Movements})
	batch, err := f.forge.BuildMovements(tip, 0, 0)
	f.w.must(err)
	return batch
}

// stock puts a batch and its ancestors in the forge.
func (f forger) stock(id chain.Hash) bool {
	if f.forge == nil {
		forge, err := f.w.openStore(disk.NewMemory())
		f.w.must(err)
		f.forge = forge
		forge.AllowTransactions(true)
	}
	if _, held := f.forge.BatchHeader(id); held {
		return true
	}
	body := f.w.model.bodies[id]
	if body == nil || !f.stock(body.Header.Parent) {
		return false
	}
	if change, amends := body.LedgerChange(); amends {
		f.forge.Enact([]chain.LedgerChange{change})
	}
	if body.Moves() {
		f.forge.FollowEscrow(anchor.Escrow{Confirmed: math.MaxUint64})
	}
	f.forge.AllowReplays(f.w.model.fork() + 1)
	if leader := f.w.anchor.authority; leader != nil { // nil while the anchor is down
		f.forge.AllowReturningHolders(leader.Log().Protocol() >= release.ReturningHolders)
	}
	return f.forge.Add(body) == nil
}

func (f forger) respend(p *wire.Proposal) *chain.Batch {
	tip := f.parent(p).Tip
	if !f.stock(tip.ID) {
		return nil
	}
	return f.forcedBatch(p, f.w.respend(tip).Payment)
}

// replay offers old payments to the ledger, which must refuse them by their nonces.
func (f forger) replay(p *wire.Proposal) *chain.Batch {
	var old []chain.Payment
	for range min(4, len(f.w.wallets.payments)) {
		old = append(old, f.w.recentPayment().Payment)
	}
	return f.freshBatch(p, old)
}

// invalidBatch gets one thing wrong in a batch whose hashes all agree.
func (f forger) invalidBatch(p *wire.Proposal) *chain.Batch {
	if len(f.w.model.money.forces) > 0 {
		if tip := f.w.model.head().Tip; p.Header.Tip.Seq == tip.Seq+1 && f.stock(tip.ID) {
			if batch := f.misforkedOn(tip); batch != nil {
				return batch
			}
		}
	}
	if f.w.plan.firstTransactor > 0 && f.w.dice.chance(0.7) {
		return f.invalidTransaction(p)
	}
	good := f.respend(p)
	if good == nil || good.Len() == 0 {
		return good
	}
	if f.w.plan.withdrawals && f.w.model.batch(good.Header.Parent).moved > 0 && f.w.dice.chance(0.5) {
		f.w.note("deposit forged")
		return f.ownMoneyOn(good.Header.ParentRef())
	}
	if len(f.w.model.rules.proposed) > 0 && f.w.dice.chance(0.5) {
		return f.ownRulesOn(good.Header.ParentRef())
	}
	pay, paid, at, root := good.Payment(0), good.Paid(0), good.Header.Time, good.Header.LedgerRoot
	var body []byte
	switch f.w.dice.IntN(6) {
	case 0:
		body = chain.AppendEntry(body, &pay, chain.ResultOf(paid))
	case 1:
		paid = !paid
	case 2:
		pay.Signature[5] ^= 1
	case 3:
		root = sha256.Sum256(root[:])
	case 4:
		at = dawn - 1
	default:
		at += 20 * 60_000
	}
	return chain.NewBatch(f.w.chainID, good.Header.ParentRef(), at, chain.AppendEntry(body, &pay, chain.ResultOf(paid)), root)
}

func (f forger) censor(p *wire.Proposal) *chain.Batch {
	parent := f.parent(p)
	p.Header.Cursor, p.Header.CursorHash = parent.Cursor, parent.CursorHash
	return f.freshBatch(p, nil)
}

func (f forger) invent(p *wire.Proposal) *chain.Batch {
	p.Header.Cursor += pick(f.w.dice, 0, f.far())
	p.Header.CursorHash = f.w.dice.hash()
	return f.freshBatch(p, nil)
}

// inventCarry leaves the tip where it is, or moves it to a batch that no quorum has voted for.
func (f forger) inventCarry(p *wire.Proposal) *chain.Batch {
	parent := f.parent(p)
	p.Header.Tip, p.Header.Carrying = parent.Tip, parent.Carrying
	if batch := f.respend(p); batch != nil && f.w.dice.chance(0.7) {
		f.w.model.bodies[batch.Header.ID()] = batch
		p.Header.Tip = pick(f.w.dice, batch.Header.Ref(), chain.BatchRef{ID: f.w.dice.hash(), Seq: parent.Tip.Seq + f.far()})
		if len(f.certificates) > 0 {
			p.Evidence = &f.certificates[f.w.dice.IntN(len(f.certificates))]
		}
	}
	return nil
}
