package check

import (
	"slices"
	"strings"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// Every rule has a case here or in eventful_test.go, so that none is a check that cannot fail.
func TestDoctoredRecordsFail(t *testing.T) {
	failEach(t, honest, []doctoring{
		{"two blocks at one height", Agreement, "two blocks at", func(r *record.Record) {
			twin := r.Blocks[5]
			twin.Hash[0]++
			r.Blocks = append(r.Blocks, twin)
		}},
		{"a double vote", Agreement, "signed both", signTwice},
		{"a vote for a lower fork after a higher", Agreement, "and then at", func(r *record.Record) {
			addVote(r, spec.Vote{Position: spec.Position{Fork: 1, Height: 900, Step: spec.Prevote}})
			addVote(r, spec.Vote{Position: spec.Position{Fork: 0, Height: 900, Step: spec.Prevote}})
		}},
		{"a certificate short of a quorum", Agreement, "no quorum", func(r *record.Record) {
			r.Certificates[0].Signers = r.Certificates[0].Signers[:1]
		}},
		{"two nodes differ on a block's batches", Agreement, "differ on what", func(r *record.Record) { lastOf(r.Blocks).Batches = []spec.Hash{{1}} }},
		{"a block that is not its header", Agreement, "not the header", func(r *record.Record) { eachCopy(r, func(b *record.Block) { b.Batches = []spec.Hash{{1}} }) }},
		{"a block that hides a batch", Agreement, "moves the tip", func(r *record.Record) { eachCopy(r, func(b *record.Block) { b.Batches = nil }) }},
		{"a vote for a fork not yet required", Agreement, "before the anchor required", func(r *record.Record) { addVote(r, spec.Vote{Position: spec.Position{Fork: 9}}) }},
		{"a validator's own old vote after a reset", Agreement, "and then at", func(r *record.Record) {
			i := slices.IndexFunc(r.Votes, func(v record.Vote) bool { return v.Step == spec.Precommit && v.Signer == r.Nodes[0] })
			late := r.Votes[i]
			late.Seen, late.Message = r.End, 1<<30
			r.Votes = append(slices.Delete(r.Votes, i, i+1), late)
		}},
		{"a node holds evidence", Agreement, "holds evidence", func(r *record.Record) { lastOf(r.Polls).Evidence = 1 }},

		{"an anchored block rolled back", Finality, "and then rolled back", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Proof != nil }).Proof.Tip.Seq++
		}},
		{"a block called final before its proof", Finality, "it was not anchored", func(r *record.Record) {
			find(r.Finals, func(b record.Block) bool { return b.Height > 0 }).Answered = r.Start
		}},
		{"a receipt called final before its proof", Finality, "no block anchored by then", func(r *record.Record) {
			receipt(r, spec.Committed).Status = spec.Final
		}},
		{"the checkpoint moves back", Finality, "checkpoint back", func(r *record.Record) { anchoring(r, 1).Height = 1 }},
		{"a reset that discards an anchored block", Finality, "which were anchored", func(r *record.Record) { r.Resets[0].FirstDiscarded-- }},
		{"a reset with no missed deadline", Finality, "announced fork", func(r *record.Record) { r.Resets[0].Answered = r.Start }},
		{"a block of a fork not yet required", Finality, "is of a fork", func(r *record.Record) { r.Blocks[0].Fork = 9 }},
		{"a fork that starts below the checkpoint", Finality, "from the fork block", func(r *record.Record) {
			find(r.Blocks, func(b record.Block) bool { return b.Fork == 1 }).Height--
		}},
		{"a final height above the checkpoint", Finality, "had a final height", func(r *record.Record) { lastOf(r.Polls).FinalHeight += 100 }},
		{"a final height that falls", Finality, "was ready on fork", func(r *record.Record) { lastOf(r.Polls).FinalHeight = 1 }},
		{"a final balance above the checkpoint", Finality, "gave a final balance", func(r *record.Record) { r.Accounts[0].Final.Height += 100 }},
		{"an anchored block that no node has", Finality, "no node served block", func(r *record.Record) {
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Height == 2 })
		}},
		{"a chain from another genesis", Finality, "start at genesis", func(r *record.Record) {
			find(r.Blocks, func(b record.Block) bool { return b.Height == 1 }).Parent[0]++
		}},
		{"an anchored batch that no node has", Finality, "no node served batch", func(r *record.Record) { fullBatch(r).ID[0]++ }},
		{"a deposit paged before it was final", Finality, "in a page", func(r *record.Record) {
			find(r.Pages, func(p record.Page) bool { return len(p.Payments) > 0 }).Answered = r.Start
		}},

		{"a proof without an overdue registration", Registrations, "past their deadline", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Proof != nil && e.Proof.Fork > 0 }).Proof.Cursor = 0
		}},
		{"a late proof of the old fork", Registrations, "is required", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Proof != nil && e.Proof.Fork > 0 }).Proof.Fork = 0
		}},
		{"a replayed registration", Registrations, "forged or replayed", func(r *record.Record) {
			r.Log = append(r.Log, *find(r.Log, func(e record.Entry) bool { return e.Registration != nil }))
		}},
		{"a second first start", Interface, "not waiting for one", func(r *record.Record) {
			r.Log = append(r.Log, record.Entry{Entry: spec.Entry{Started: &spec.Hash{1}}})
		}},
		{"a founder called new", Registrations, "has had stake", func(r *record.Record) {
			entry := find(r.Log, func(e record.Entry) bool { return e.Registration != nil })
			entry.New, entry.Registration.Nonce = true, 1
		}},
		{"a removal undone", Registrations, "was removed", func(r *record.Record) {
			for _, stake := range []uint64{0, 5} {
				r.Log = append(r.Log, record.Entry{Entry: spec.Entry{Registration: &spec.Registration{Key: spec.Hash{1}, Stake: stake}}})
			}
		}},
		{"a stake that its key did not sign", Registrations, "forged or replayed", func(r *record.Record) {
			r.Log = append(r.Log, record.Entry{Entry: spec.Entry{Registration: &spec.Registration{Key: spec.Hash{1}, Stake: 5}}})
		}},
		{"a short epoch", Registrations, "has run its time", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Epoch != nil && e.Epoch.Number == 2 }).Time -= 1000
		}},
		{"a proof of registrations not posted", Registrations, "moves the cursor", func(r *record.Record) { anchoring(r, 0).Cursor = 2 }},
		{"a proof of other registrations", Registrations, "names registrations", func(r *record.Record) { anchoring(r, 1).CursorHash[0]++ }},
		{"a block signed by the wrong set", Registrations, "parent's cursor", func(r *record.Record) { anchoring(r, 0).SetCursor = 1 }},

		{"a payment included twice", AtMostOnce, "one nonce is used", func(r *record.Record) {
			first := find(r.Batches, func(b spec.Batch) bool { return len(b.Payments) > 0 })
			last := &r.Batches[len(r.Batches)-5]
			last.Payments = append(last.Payments, first.Payments[0])
		}},
		{"a rolled-back payment that vanishes", AtMostOnce, "neither re-included", func(r *record.Record) {
			lost := receipt(r, spec.Committed)
			lost.ID, lost.Status = spec.Hash{1}, spec.Reverted
		}},
		{"a payment that paid reported as dropped", AtMostOnce, "it paid in anchored block", func(r *record.Record) {
			paid := receipt(r, spec.Final)
			paid.Status, paid.Reason = spec.Dropped, spec.Expired
		}},
		{"a payment twice in a discarded batch", AtMostOnce, "nonce is used already", func(r *record.Record) {
			twice := *fullBatch(r)
			twice.ID, twice.Payments = spec.Hash{1}, slices.Concat(twice.Payments, twice.Payments)
			r.Batches = append(r.Batches, twice)
		}},
		{"a discarded batch's payment is never heard of again", AtMostOnce, "neither re-included", func(r *record.Record) {
			r.Batches = append(r.Batches, spec.Batch{ID: spec.Hash{1}, Payments: []spec.Result{{ID: spec.Hash{2}, Paid: true}}})
			r.Blocks = append(r.Blocks, record.Block{Height: 900, Hash: spec.Hash{3}, Status: spec.Committed, Batches: []spec.Hash{{1}}})
		}},
		{"dropped before the anchor showed it", AtMostOnce, "showed that", func(r *record.Record) { dropped(r, spec.InsufficientFunds).Answered = r.Start }},
		{"replaced, with no rival", AtMostOnce, "showed that", func(r *record.Record) { dropped(r, spec.Expired).Reason = spec.Replaced }},
		{"expired, while it could still pay", AtMostOnce, "showed that", func(r *record.Record) { dropped(r, spec.Replaced).Reason = spec.Expired }},
		{"dropped for no reason", AtMostOnce, "showed that", func(r *record.Record) { dropped(r, spec.Replaced).Reason = "" }},

		{"no commit for 11 s after a reset", Liveness, "committed in 10 s", func(r *record.Record) {
			r.Faults, r.Polls = nil, nil
			reset := find(r.Blocks, func(b record.Block) bool { return b.Fork == lastFork(r) }).Answered
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Answered >= reset && b.Answered < reset+11*record.Second })
		}},
		{"no commit for 11 s, with outages inferred", Liveness, "committed in 10 s", func(r *record.Record) {
			r.FaultsKnown, r.Faults = false, nil
			for i, poll := range r.Polls {
				r.Polls[i] = record.Poll{Call: record.Call{Node: poll.Node, Asked: poll.Answered, Answered: poll.Answered}, Up: true, Peers: len(r.Nodes)}
			}
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Answered < r.Start+11*record.Second })
		}},
		{"no proof for 2 minutes after a reset", Liveness, "anchored in 2 minutes", func(r *record.Record) {
			r.Faults, r.Polls, r.End = nil, nil, r.End+121*record.Second
			first := find(r.Log, func(e record.Entry) bool { return e.Proof != nil && e.Proof.Fork == lastFork(r) }).Index
			for i := range r.Log[first:] {
				r.Log[int(first)+i].Seen += 121 * record.Second
			}
		}},
		{"a node that does not notice a reset", Liveness, "had not noticed fork", func(r *record.Record) { lastOf(r.Polls).Fork-- }},
		{"a node that sits out with its disk whole", Liveness, "never lost its disk", func(r *record.Record) { eachPoll(r, func(p *record.Poll) { p.Recovering = true }) }},
		{"a fork that is never anchored", Liveness, "still waits", func(r *record.Record) {
			r.Log = r.Log[:slices.IndexFunc(r.Log, func(e record.Entry) bool { return e.Proof == anchoring(r, lastFork(r)) })]
		}},
		{"a payment that never gets in", Liveness, "has used the nonce", func(r *record.Record) {
			p := spec.Payment{From: forger.Key(), Expires: 1<<32 - 1}
			p.Signature = forger.Sign(p.Digest(r.Genesis.ChainID()))
			r.Sent = append(r.Sent, p)
		}},
		{"a validator that never votes again", Liveness, "has not caught up", func(r *record.Record) { eachPoll(r, func(p *record.Poll) { p.Voting = false }) }},
		{"a node that was never polled", Liveness, "node 3 has not caught up", func(r *record.Record) {
			r.Polls = slices.DeleteFunc(r.Polls, func(p record.Poll) bool { return p.Node == 3 })
		}},

		{"a wrong final balance", Ledger, "the audit's ledger has", func(r *record.Record) { r.Accounts[len(r.Accounts)-1].Final.Balance++ }},
		{"a wrong result", Ledger, "says otherwise", func(r *record.Record) {
			result := &find(r.Batches, func(b spec.Batch) bool { return len(b.Payments) > 0 }).Payments[0]
			result.Paid = !result.Paid
		}},
		{"money from nowhere", Ledger, "ledger root", func(r *record.Record) { r.Opening.Credit(r.Genesis.FeeAccount, 1) }},
		{"a wrong committed balance", Ledger, "the audit's ledger has", func(r *record.Record) { lastOf(r.Accounts).Committed.Nonce++ }},
		{"a wrong opening balance", Ledger, "the audit's ledger has", func(r *record.Record) { r.Accounts[0].Final = record.AccountState{} }},
		{"a forgery in a batch", Ledger, "did not sign", func(r *record.Record) { fullBatch(r).Payments[0].Signature[0]++ }},
		{"a skipped nonce", Ledger, "the sender's next", func(r *record.Record) { fullBatch(r).Payments[0].Nonce += 5 }},
		{"a batch off the chain", Ledger, "does not extend", func(r *record.Record) { fullBatch(r).Parent[0]++ }},
		{"a batch that is not its hash", Ledger, "is the hash of", func(r *record.Record) { fullBatch(r).Payments[0].Reference++ }},
		{"a backdated batch", Ledger, "before its parent", func(r *record.Record) { rewriteBatch(r, func(h *spec.BatchHeader) { h.Time = 1 }) }},
		{"an expired payment in a batch", Ledger, "which expired", func(r *record.Record) { rewriteBatch(r, func(h *spec.BatchHeader) { h.Time *= 2 }) }},

		{"final, then pending", Receipts, "and then", func(r *record.Record) { follow(r, spec.Final, spec.Pending) }},
		{"committed, then pending", Receipts, "and then", func(r *record.Record) {
			r.Faults = nil
			follow(r, spec.Committed, spec.Pending)
		}},
		{"committed, then pending, with outages inferred", Receipts, "and then", func(r *record.Record) {
			r.FaultsKnown = false
			follow(r, spec.Committed, spec.Pending)
		}},
		{"a receipt at the wrong index", Receipts, "at that index", func(r *record.Record) { receipt(r, spec.Final).Index++ }},
		{"a receipt for a forgery", Receipts, "is forged", func(r *record.Record) { receipt(r, spec.Pending).ID[0]++ }},
		{"a pending event", Receipts, "never pending", func(r *record.Record) { receipt(r, spec.Pending).Asked = 0 }},
		{"an unknown status", Receipts, "no status", func(r *record.Record) { receipt(r, spec.Pending).Status = "paid" }},
		{"reverted with no reset", Receipts, "no reset", func(r *record.Record) { receipt(r, spec.Reverted).Answered = r.Start }},
		{"committed in no block", Receipts, "nothing else shows", func(r *record.Record) { receipt(r, spec.Committed).Height = 900 }},
		{"committed in another block", Receipts, "does not list", func(r *record.Record) { receipt(r, spec.Committed).Height++ }},
		{"failed, though it paid", Receipts, "the other result", func(r *record.Record) { receipt(r, spec.Committed).Status = spec.Failed }},
		{"a receipt that stays behind its final block", Receipts, "as final", func(r *record.Record) { addAnswer(r, calm(r), spec.Reverted, "") }},
		{"404 for a payment in a kept block", Receipts, "as final", func(r *record.Record) { addAnswer(r, calm(r), "", "not_found") }},
		{"a wait for final that ends at committed", Receipts, "early", func(r *record.Record) { addProbe(r, calm(r), record.WaitFinal, "", spec.Committed) }},
		{"a deposit paged twice", Receipts, "next final payment", func(r *record.Record) {
			r.Pages = append(r.Pages, *find(r.Pages, func(p record.Page) bool { return len(p.Payments) > 0 }))
		}},
		{"pages that stop short", Receipts, "the pages end", func(r *record.Record) { r.Pages = r.Pages[:len(r.Pages)/2] }},

		{"a proof of the other result", Proofs, "receipts root", func(r *record.Record) {
			in := find(r.Proofs, func(p record.Proof) bool { return p.Inclusion != nil }).Inclusion
			in.Paid = !in.Paid
		}},
		{"a proof of another payment", Proofs, "is another", func(r *record.Record) { r.Proofs[0].ID[0]++ }},
		{"a proof with no signature", Proofs, "is missing", func(r *record.Record) { proof(r, anchored).Anchored = nil }},
		{"a proof by prevotes", Proofs, "no commit", func(r *record.Record) { certify(r, proof(r, ofPayment)).Certificate.Step = spec.Prevote }},
		{"a rival that is only committed", Proofs, "mere certificate", func(r *record.Record) { certify(r, proof(r, ofRival)) }},
		{"a proof by a made-up entry", Proofs, "not in the anchor's log", func(r *record.Record) { proof(r, anchored).Anchored.Time++ }},
		{"a proof of a stray batch", Proofs, "don't lead", func(r *record.Record) { r.Proofs[0].Batches[0].Time++ }},
		{"a rival with another nonce", Proofs, "rival is none", func(r *record.Record) { proof(r, ofRival).Inclusion.Rival.Nonce++ }},
		{"an expiry with no sender", Proofs, "has not expired", func(r *record.Record) { proof(r, ofExpiry).Account.Addresses = nil }},
		{"an expiry by a made-up account", Proofs, "ledger root", func(r *record.Record) { proof(r, ofExpiry).Account.Accounts[0].Balance++ }},

		{"a partition goes unnoticed", CutOff, "had not noticed", func(r *record.Record) { eachPoll(r, neverCutOff) }},
		{"lost links go unnoticed", CutOff, "under a third of the stake", func(r *record.Record) {
			r.FaultsKnown, r.Faults = false, nil
			eachPoll(r, neverCutOff)
		}},
		{"cut off in a whole cluster", CutOff, "with a quorum", func(r *record.Record) { lastOf(r.Polls).CutOff = true }},
		{"a payment taken while cut off", CutOff, "post as usual", func(r *record.Record) { addProbe(r, duringCut(r, 1), record.Post, "", "") }},
		{"ready for a load balancer while cut off", CutOff, "readyz as usual", func(r *record.Record) { addProbe(r, duringCut(r, 1), record.Readiness, "", "") }},
		{"a wait held while cut off", CutOff, "had held", func(r *record.Record) { addProbe(r, duringCut(r, 2500), record.WaitFinal, record.CutOffCode, "") }},
		{"a wait that times out while cut off", CutOff, "had held", func(r *record.Record) {
			call := duringCut(r, 0)
			call.Asked -= record.WaitTimeout
			addProbe(r, call, record.WaitFinal, "", spec.Pending)
		}},
		{"a read refused as cut off", CutOff, "refused a read", func(r *record.Record) { addProbe(r, duringCut(r, 1), record.Read, record.CutOffCode, "") }},
		{"a payment refused by a node that is not cut off", CutOff, "never showed", func(r *record.Record) { addProbe(r, calm(r), record.Post, record.CutOffCode, "") }},
		{"a stream that is not told", CutOff, "0 times", func(r *record.Record) { eachStream(r, func([]record.Time) []record.Time { return nil }) }},
		{"a stream that is told twice", CutOff, "2 times", func(r *record.Record) {
			eachStream(r, func(t []record.Time) []record.Time { return slices.Concat(t, t) })
		}},

		{"a forged entry", Interface, "not signed", func(r *record.Record) { r.Log[2].Time++ }},
		{"a forged vote", Interface, "is not valid", func(r *record.Record) { r.Votes[0].Signature[0]++ }},
		{"a crash", Interface, "by itself", func(r *record.Record) { r.Surprises = []string{"node0 ended by itself"} }},
		{"a valid payment called forged", Interface, "bad_signature", func(r *record.Record) { addAnswer(r, calm(r), "", "bad_signature") }},
		{"a live payment called expired", Interface, "expired", func(r *record.Record) { addAnswer(r, calm(r), "", "expired") }},
		{"an unused nonce called used", Interface, "nonce_used", func(r *record.Record) { addAnswer(r, record.Call{Asked: r.Start, Answered: r.Start}, "", "nonce_used") }},
		{"a missed event", Interface, "straight after", func(r *record.Record) {
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Node == 0 && b.Asked == 0 && b.Height == 10 })
		}},

		{"no votes heard", Coverage, "no signatures", func(r *record.Record) { r.Votes, r.Certificates, r.Proofs = nil, nil, nil }},
		{"a survey that timed out", Coverage, "cut short", func(r *record.Record) { r.Survey.Finished = false }},
		{"a survey short of blocks", Coverage, "blocks:1 ", func(r *record.Record) {
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Node == 0 && b.Height == r.Survey.Height && b.Asked != 0 })
		}},
		{"a survey short of balances", Coverage, "survey lacks", func(r *record.Record) { r.Accounts = r.Accounts[:len(r.Accounts)-10] }},
		{"a survey short of receipts", Coverage, "survey lacks", func(r *record.Record) { r.Receipts = r.Receipts[:len(r.Receipts)-100] }},
		{"a validator never heard", Coverage, "no vote was heard", func(r *record.Record) {
			r.Votes = slices.DeleteFunc(r.Votes, func(v record.Vote) bool { return v.Signer == r.Nodes[0] })
		}},
		{"few batch headers heard", Coverage, "were not heard", func(r *record.Record) { r.BatchHeaders, r.Proofs = nil, nil }},
		{"no reset with a quorum up", Coverage, "no resets with a quorum", func(r *record.Record) {
			r.Faults = append(r.Faults, record.Fault{Kind: record.AnchorDown, Node: -1, From: r.Start, To: r.End - 15*record.Second})
		}},
	})
}

type doctoring struct {
	name    string
	promise Promise
	says    string
	doctor  func(*record.Record)
}

func says(violations []string, words string) bool {
	return slices.ContainsFunc(violations, func(v string) bool { return strings.Contains(v, words) })
}

func failEach(t *testing.T, original func(*testing.T) *record.Record, cases []doctoring) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := original(t)
			c.doctor(r)
			found := Run(r, Options{}).Violations
			if !says(found[c.promise], c.says) {
				t.Errorf("no violation of %q says %q; found %.200q", c.promise, c.says, found)
			}
		})
	}
}
