package check

import (
	"crypto/sha256"
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

func find[T any](list []T, match func(T) bool) *T { return &list[slices.IndexFunc(list, match)] }

func lastFork(r *record.Record) uint64 { return r.Votes[len(r.Votes)-1].Fork }

func receipt(r *record.Record, status string) *record.Receipt {
	return find(r.Receipts, func(x record.Receipt) bool { return x.Status == status && x.Asked != 0 })
}

// follow has a node change its answer at once, before any later one that the record has.
func follow(r *record.Record, first, then string) {
	said := *receipt(r, first)
	next := record.Receipt{Call: said.Call, Receipt: spec.Receipt{ID: said.ID, Status: then}}
	next.Asked, next.Answered = said.Answered+1, said.Answered+1
	r.Receipts = slices.Insert(r.Receipts, slices.Index(r.Receipts, said)+1, next)
}

// forger stands in for a validator, so that a doctored vote is validly signed.
var forger = spec.NewSecret(sha256.Sum256([]byte("forger")))

func addVote(r *record.Record, vote spec.Vote) {
	vote.Signature = forger.Sign(vote.Digest(r.Genesis.ChainID()))
	r.Votes = append(r.Votes, record.Vote{Vote: vote, Signer: forger.Key(), Message: len(r.Votes), Seen: r.End})
}

func signTwice(r *record.Record) {
	addVote(r, spec.Vote{Position: spec.Position{Fork: 1, Height: 900, Step: spec.Prevote}})
	addVote(r, spec.Vote{Position: spec.Position{Fork: 1, Height: 900, Step: spec.Prevote}, Value: spec.Hash{1}})
}

func lastOf[T any](list []T) *T { return &list[len(list)-1] }

func anchoring(r *record.Record, fork uint64) *spec.Header {
	return find(r.Log, func(e record.Entry) bool { return e.Proof != nil && e.Proof.Fork == fork }).Proof
}

func fullBatch(r *record.Record) *spec.Batch {
	id := receipt(r, spec.Final).Batch
	return find(r.Batches, func(b spec.Batch) bool { return b.ID == id })
}

func dropped(r *record.Record, reason string) *record.Receipt {
	return find(r.Receipts, func(x record.Receipt) bool { return x.Status == spec.Dropped && x.Reason == reason })
}

func proof(r *record.Record, match func(spec.Proof) bool) *record.Proof {
	return find(r.Proofs, func(p record.Proof) bool { return match(p.Proof) })
}

func anchored(p spec.Proof) bool  { return p.Anchored != nil }
func ofPayment(p spec.Proof) bool { return p.Inclusion != nil && p.Inclusion.Rival == nil }
func ofRival(p spec.Proof) bool   { return p.Inclusion != nil && p.Inclusion.Rival != nil }
func ofExpiry(p spec.Proof) bool  { return p.Account != nil }

// certify gives a proof a certificate in place of the anchor's entry.
func certify(r *record.Record, p *record.Proof) *record.Proof {
	p.Anchored, p.Certificate = nil, new(r.Certificates[0])
	return p
}

func eachPoll(r *record.Record, change func(*record.Poll)) {
	for i := range r.Polls {
		change(&r.Polls[i])
	}
}

func neverCutOff(p *record.Poll) { p.Ready, p.CutOff, p.Counters.CutOffs = p.Up, false, 0 }

func partition(r *record.Record) record.Fault {
	return *find(r.Faults, func(f record.Fault) bool { return f.Kind == record.CutOff })
}

// duringCut is a call to the node that was cut off, well after it noticed.
func duringCut(r *record.Record, lasting record.Time) record.Call {
	cut := partition(r)
	return record.Call{Node: cut.Node, Asked: cut.From + 2500, Answered: cut.From + 2500 + lasting}
}

// calm is a call at a time with no fault.
func calm(r *record.Record) record.Call {
	return record.Call{Asked: r.End - 5*record.Second, Answered: r.End - 5*record.Second}
}

func addProbe(r *record.Record, call record.Call, kind, code, status string) {
	r.Probes = append(r.Probes, record.Probe{Call: call, Kind: kind, Code: code, Status: status})
}

// addAnswer has a node say something else of a payment that is final.
func addAnswer(r *record.Record, call record.Call, status, code string) {
	r.Receipts = append(r.Receipts, record.Receipt{Call: call, Receipt: spec.Receipt{ID: receipt(r, spec.Final).ID, Status: status}, Code: code})
}

func eachStream(r *record.Record, change func([]record.Time) []record.Time) {
	for i, stream := range r.Streams {
		r.Streams[i].CutOffs = change(stream.CutOffs)
	}
}

// rewriteBatch adds a copy of a batch, with a changed header and the ID of that.
func rewriteBatch(r *record.Record, change func(*spec.BatchHeader)) {
	batch := *fullBatch(r)
	header := *find(r.BatchHeaders, func(h spec.BatchHeader) bool { return h.ID() == batch.ID })
	change(&header)
	batch.ID = header.ID()
	r.Batches, r.BatchHeaders = append(r.Batches, batch), append(r.BatchHeaders, header)
}

// eachCopy changes a final block with batches, wherever the record has it.
func eachCopy(r *record.Record, change func(*record.Block)) {
	height := receipt(r, spec.Final).Height
	hash := find(r.Blocks, func(b record.Block) bool { return b.Height == height && b.Status == spec.Final }).Hash
	for i := range r.Blocks {
		if r.Blocks[i].Hash == hash {
			change(&r.Blocks[i])
		}
	}
}
