package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// An oldSet is wholly hostile, and can certify anything on its fork. It anchors none of that.
type oldSet struct {
	*puppets
	base chain.Header
	// tip is where its honest blocks ended, and nonce is the next of the wallet that it spends from.
	tip   chain.BatchRef
	nonce uint64
	// reported gives the certificates that it reports to a node.
	reported func(to *node) []chain.Certificate
	// batches are those that it serves, but for the bodies of the hidden. It answers for no more than one in each gap.
	batches map[chain.Hash]*chain.Batch
	hidden  bool
	gap     time.Duration
	// askedAt is when it was first asked for a body.
	askedAt chain.Time
	// eachWait, if set, limits each payment's wait too.
	eachWait time.Duration
}

func (o *oldSet) spend() chain.Payment {
	o.nonce++
	return o.w.smallPayment(payingWallets, o.nonce-1).Payment
}

// build makes a valid batch.
func (o *oldSet) build(parent chain.BatchRef, at chain.Time, payments ...chain.Payment) *chain.Batch {
	f := o.as(o.nodes[0])
	o.w.expect(f.stock(parent.ID), "the old set lacks batch %d", parent.Seq)
	batch, err := f.forge.Build(parent, at, payments, o.w.plan.maxBatch)
	o.w.must(err)
	return o.serve(batch)
}

func (o *oldSet) serve(batch *chain.Batch) *chain.Batch {
	o.batches[batch.Header.ID()], o.w.model.bodies[batch.Header.ID()] = batch, batch
	return batch
}

// extend makes batches of one payment each.
func (o *oldSet) extend(count int) chain.BatchRef {
	tip := o.tip
	for range count {
		tip = o.build(tip, o.w.now, o.spend()).Header.Ref()
	}
	return tip
}

// spoil makes a batch whose hashes agree, with a payment that no ledger takes.
func (o *oldSet) spoil(change func(*chain.Payment)) chain.BatchRef {
	good := o.build(o.tip, o.w.now, o.spend())
	pay := good.Payment(0)
	change(&pay)
	return o.serve(chain.NewBatch(o.w.chainID, o.tip, o.w.now, chain.AppendEntry(nil, &pay, chain.Paid), good.Header.LedgerRoot)).Header.Ref()
}

func (o *oldSet) certify(tip chain.BatchRef, heightsOn chain.Height) chain.Certificate {
	return o.certifyAs(chain.Precommit, tip, heightsOn)
}

func (o *oldSet) certifyAs(step chain.Step, tip chain.BatchRef, heightsOn chain.Height) chain.Certificate {
	cert := chain.Certificate{Step: step, Header: o.w.anchor.authority.Log().Child(o.base, o.base.Cursor)}
	cert.Header.Height, cert.Header.Tip = o.base.Height+heightsOn, tip
	for i, v := range o.w.members.sets[0].Members() {
		cert.Signers = append(cert.Signers, uint16(i))
		cert.Signatures = append(cert.Signatures, o.as(o.w.nodeOf(v.Key)).sign(cert.Ballot()).Signature)
	}
	return cert
}

func (o *oldSet) report(tip chain.BatchRef) {
	cert := o.certify(tip, 1<<40)
	o.reported = func(*node) []chain.Certificate { return []chain.Certificate{cert} }
}

// claimToHaveRead returns a liar's report that it could check any instalment of the newest lines.
func (o *oldSet) claimToHaveRead() *wire.Report {
	report := &wire.Report{Fork: 1}
	for b := o.batches[o.tip.ID]; b != nil && len(report.Read) < 64; b = o.batches[b.Header.Parent] {
		report.Read = append(report.Read, wire.Read{Tip: b.Header.ID(), To: math.MaxUint64})
	}
	return report
}

func (o *oldSet) keepReporting() {
	o.w.after(200*time.Millisecond, o.keepReporting)
	each(o.w.nodesWhere((*node).honest), func(to *node) {
		m := &wire.Message{
			Status: &wire.Status{Fork: 1, Held: math.MaxInt64},
			Report: &wire.Report{Fork: 1, Orphans: o.reported(to), Serves: wire.Span{From: 1, To: math.MaxUint64}},
		}
		each(o.nodes, func(from *node) { o.send(from, to, m) })
	})
}

// answer is a filter, which also keeps the old set's own nodes from saying anything.
func (o *oldSet) answer(from, to *node, m *wire.Message) bool {
	if want := m.Want; want != nil && to.byzantine && o.batches[want.ID] != nil {
		switch batch := o.batches[want.ID]; want.Kind {
		case wire.WantBatchHeaders, wire.WantOrphanHeaders:
			var headers []chain.BatchHeader
			for ; batch != nil && len(headers) < 1024; batch = o.batches[batch.Header.Parent] {
				headers = append(headers, batch.Header)
			}
			o.send(to, from, &wire.Message{BatchHeaders: headers})
		default:
			if !o.hidden {
				o.w.at(o.releaseOf(batch), func() { o.send(to, from, &wire.Message{Batch: batch}) })
			}
		}
	}
	return from.byzantine && !o.allowed[m]
}

// releaseOf gives each batch a time one gap after its parent's.
func (o *oldSet) releaseOf(batch *chain.Batch) chain.Time {
	if o.askedAt == 0 {
		o.askedAt = o.w.now
	}
	return o.askedAt.Add(time.Duration(batch.Header.Seq-o.tip.Seq) * o.gap)
}

var oldSetAttacks = map[string]func(*oldSet){
	"a forged payment":   func(o *oldSet) { o.report(o.spoil(func(p *chain.Payment) { p.Amount = 1000 })) },
	"a replayed payment": func(o *oldSet) { o.report(o.spoil(func(p *chain.Payment) { *p = o.w.committedPayments()[0] })) },
	"a wrong ledger root": func(o *oldSet) {
		o.report(o.serve(chain.NewBatch(o.w.chainID, o.tip, o.w.now, nil, chain.Hash{1})).Header.Ref())
	},
	"rules of its own": func(o *oldSet) {
		f := o.as(o.nodes[0])
		o.w.expect(f.stock(o.tip.ID), "the old set lacks its tip")
		o.tip = o.serve(f.ownRulesOn(o.tip)).Header.Ref()
		o.report(o.extend(2))
	},
	"a pause of its own": func(o *oldSet) {
		f := o.as(o.nodes[0])
		o.w.expect(f.stock(o.tip.ID), "the old set lacks its tip")
		in := &chain.Instalment{Tip: chain.BatchRef{ID: chain.Hash{1}, Seq: 1000}, From: 1, First: 1, Allowance: math.MaxInt64}
		o.tip = o.serve(f.inventedReplay(o.tip, in, chain.Paid)).Header.Ref()
		o.report(o.tip)
	},
	"a wrong number":         func(o *oldSet) { o.report(chain.BatchRef{ID: o.extend(1).ID, Seq: math.MaxUint64}) },
	"a batch not made":       func(o *oldSet) { o.report(chain.BatchRef{ID: chain.Hash{1}, Seq: o.tip.Seq + 1}) },
	"hidden bodies":          func(o *oldSet) { o.hidden = true; o.report(o.extend(3)) },
	"a batch dated late":     func(o *oldSet) { o.report(o.build(o.tip, o.w.now.Add(30*time.Minute), o.spend()).Header.Ref()) },
	"a slow drip":            func(o *oldSet) { o.gap = 900 * time.Millisecond; o.report(o.extend(200)) },
	"a quick drip":           func(o *oldSet) { o.gap = 90 * time.Millisecond; o.report(o.extend(1200)) },
	"a branch for each node": func(o *oldSet) { o.reportBranches(2) },
	"a branch for each node, under hidden ones": func(o *oldSet) {
		o.reportBranches(4)
		var hidden []chain.Certificate
		for i := range byte(8) {
			hidden = append(hidden, o.certify(chain.BatchRef{ID: chain.Hash{1 + i}, Seq: o.tip.Seq + 1}, 200+chain.Height(i)))
		}
		branchOf, told := o.reported, map[*node]bool{}
		o.reported = func(to *node) []chain.Certificate {
			if told[to] {
				return hidden
			}
			told[to] = true
			return branchOf(to)
		}
	},
	"ever new batches": func(o *oldSet) { o.reportEverMore() },
	"ever new hidden batches": func(o *oldSet) {
		o.hidden = true
		o.reportEverMore()
	},
	// The new set's nodes still follow the old fork, and so take this for its next block.
	"an invalid commit": func(o *oldSet) {
		cert := o.certify(o.spoil(func(p *chain.Payment) { p.Amount = 1000 }), 1)
		o.reported = func(*node) []chain.Certificate { return []chain.Certificate{cert} }
		z := o.nodes[0]
		o.w.untilHealed(o.w.drop(func(from, to *node, m *wire.Message) bool {
			if m.Want != nil && m.Want.Kind == wire.WantCommits && to == z && o.w.model.fork() == 0 {
				o.send(z, from, &wire.Message{Commits: []chain.Certificate{cert}})
			}
			return false
		}))
		for range 8 {
			each(o.w.nodesWhere((*node).honest), func(n *node) {
				o.send(z, n, &wire.Message{Status: &wire.Status{Height: cert.Header.Height, Held: cert.Header.Tip.Seq}})
			})
			o.w.runFor(300 * time.Millisecond)
		}
		o.w.expect(o.w.nodes[4].process.replica.Status().HeadHeight == cert.Header.Height, "the invalid block was not taken")
	},
}

// reportBranches shows each node a batch of its own, certified at one of so many heights.
func (o *oldSet) reportBranches(heights int) {
	shared, branches := o.spend(), map[*node][]chain.Certificate{}
	for i, n := range o.w.nodesWhere((*node).honest) {
		rival := o.w.newPaymentFor(payingWallets, o.nonce, longLife).Payment
		branches[n] = []chain.Certificate{o.certify(o.build(o.tip, o.w.now, shared, rival).Header.Ref(), 100+chain.Height(i%heights))}
	}
	o.reported = func(to *node) []chain.Certificate { return branches[to] }
}

func (o *oldSet) reportEverMore() {
	var certs []chain.Certificate
	var madeAt chain.Time
	o.reported = func(*node) []chain.Certificate {
		if o.w.now.Sub(madeAt) >= 400*time.Millisecond {
			o.tip, madeAt = o.extend(1), o.w.now
			certs = []chain.Certificate{o.certify(o.tip, chain.Height(o.tip.Seq))}
		}
		return certs
	}
}

// Every validator of the old set turns hostile, and is replaced by a reset. It reports from the deadline on, or only
// once the carry has ended. The model checks agreement on the new fork, and that each batch is valid and pays nothing twice.
func TestAHostileOldSetNeitherSplitsNorStopsTheNewFork(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	for name, attack := range oldSetAttacks {
		for when, late := range map[string]bool{"in the carry": false, "after the carry": true} {
			t.Run(name+" "+when, func(t *testing.T) {
				if name == "a quick drip" && !slowCases {
					t.Skip("it takes 10 s; pass -tags faults")
				}
				shape := func(p *plan) { noWallets(p); p.spares, p.extraWallets, p.rich, p.snapshotEvery = 4, 1, true, 1024 }
				once(t, 0, shape, func(w *world) { w.sufferOldSet(t, attack, late) })
			})
		}
	}
}

func (w *world) sufferOldSet(t *testing.T, attack func(*oldSet), late bool) {
	const watched, statedWait = 90 * time.Second, 35 * time.Second
	w.wallets.stopped = true
	w.commitBlocks(2)
	release := w.holdProofs()
	honest := w.payThrough(w.nodes[0], 1, 2)
	w.within(commitLimit, "a payment commits", func() bool { return w.hasCommitted(honest) })
	w.runFor(400 * time.Millisecond)

	old, fresh := w.nodes[:4], w.nodes[4:]
	o := &oldSet{base: w.model.head(), tip: w.model.head().Tip, batches: map[chain.Hash]*chain.Batch{}}
	w.replaceSet()
	o.puppets = w.takeOver(old, func() bool { return false })
	each(old, func(n *node) { n.cutFromAnchor = true })
	w.drop(o.answer)
	attack(o)
	w.awaitReset()
	release()
	// docs/promises.md adds the time in which an honest set could have made orphans.
	limit := statedWait + w.now.Sub(w.model.batch(w.model.checkpoint().Tip.ID).header.Time)
	if late {
		w.within(commitLimit, "the carry ends", func() bool { return w.model.head().Fork == 1 && !w.model.head().Carrying })
	}
	o.keepReporting()

	var longest, waited time.Duration
	for nonce, end := uint64(0), w.now.Add(watched); w.now < end; nonce++ {
		began, pay := w.now, w.smallPayment(2, nonce)
		w.within(limit, "a new payment commits", func() bool {
			if pay.holder == nil {
				fresh[nonce%4].process.submit(pay)
			}
			return w.hasCommitted(pay)
		})
		longest = max(longest, w.now.Sub(began))
		if w.now.Sub(began) > 2*time.Second {
			waited += w.now.Sub(began)
		}
	}
	t.Logf("new payments were held up for %s in all, and at most %s; the limit is %s", waited, longest, limit)
	w.expect(o.eachWait == 0 || longest <= o.eachWait, "a new payment was held up for %s", longest)
	w.expect(waited <= limit, "new payments were held up for %s in all", waited)
	w.expect(slices.Contains(w.committedPayments(), honest.Payment), "an honest payment was lost")
	w.expect(w.model.checkpoint().Fork == 1 && !w.model.checkpoint().Carrying, "the new fork is not anchored")
}
