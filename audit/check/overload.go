package check

import (
	"slices"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const (
	// workerWait is how long a call waits for a worker before it may be refused for want of one.
	workerWait = 2 * record.Second
	// recovery is what the end of a surge may take, beyond the time for blocks to take its backlog at half their limit.
	recovery = 15 * record.Second
	// A node holds mostRivals for one nonce, and takes rivalsABlock between blocks.
	mostRivals   = 8
	rivalsABlock = 1024
)

// checkOverload wants a 429 only past a limit and with true advice, other calls left alone, and an overload that ends.
func (a *audit) checkOverload(h health) {
	for _, p := range a.Probes {
		if p.Code == record.OverloadedCode && p.Kind != record.Post && p.Answered-p.Asked < workerWait {
			a.violate(Overload, "%s refused a %s as overloaded, though the audit stays far under that rate", a.who(p.Call), p.Kind)
		}
	}
	// A cause is slow to work out, so in each second one refusal of each kind speaks for a node.
	type sample struct {
		node        int
		second      record.Time
		next, rival bool
	}
	judged := map[sample]bool{}
	for _, r := range a.Receipts {
		payment, valid := a.sent[r.ID]
		if r.Code != record.OverloadedCode || r.Answered-r.Asked >= workerWait || !valid {
			continue
		}
		a.checkAdvice(r, payment)
		kind := sample{r.Node, r.Answered / record.Second, a.nextInLine(r.Call, payment), a.rivals[slot{payment.From, payment.Nonce}] > 1}
		if judged[kind] {
			continue
		}
		judged[kind] = true
		crowded := a.checkCause(h, r, payment)
		if crowded {
			a.checkStillCommits(h, r)
		}
	}
	for _, fault := range a.Faults {
		if fault.Kind == record.Surge {
			a.checkWorkedOff(h, fault)
		}
	}
}

func (a *audit) checkAdvice(r record.Receipt, payment spec.Payment) {
	if r.Advice == nil {
		return
	}
	a.count("refusals with advice")
	switch first := r.Advice.SendFirst; {
	case first == nil || r.Advice.RetryAfterMS <= 0:
		a.violate(Overload, "%s refused %v, and did not say what to send first and when", a.who(r.Call), r.ID)
	case *first > payment.Nonce:
		a.violate(Overload, "%s refused nonce %d of %v, and asked for the later %d first", a.who(r.Call), payment.Nonce, payment.From, *first)
	case *first < payment.Nonce && a.finalAt(r.Call, slot{payment.From, *first}):
		a.violate(Overload, "%s asked for nonce %d of %v first, which it knew to be used", a.who(r.Call), *first, payment.From)
	}
}

// finalAt says whether the node had called a nonce's block final before a call.
func (a *audit) finalAt(call record.Call, at slot) bool {
	user, used := a.usedBy[at]
	poll, steady := a.pollBefore(call)
	return used && steady && poll.Ready && poll.FinalHeight >= user.height
}

// checkCause wants a cause for a refusal, and says whether that can only be a crowded queue.
func (a *audit) checkCause(h health, r record.Receipt, payment spec.Payment) (crowded bool) {
	// A node that has been away may not have seen the blocks that empty its queue.
	since := r.Asked
	if !h.whole(r.Node, r.Asked-commitBound, r.Answered) {
		since -= 3 * commitBound
	}
	rivals := a.rivals[slot{payment.From, payment.Nonce}]
	if a.diskShort(r.Call) || rivals > mostRivals || rivals > 1 && a.contested.between(since, r.Answered) > rivalsABlock {
		return false
	}
	a.count("overloads judged")
	switch waiting, limit := a.mostWaiting(since, r.Answered), a.Genesis.QueueLimit(); {
	case waiting < limit/2:
		a.violate(Overload, "%s refused %v as overloaded, with at most %d payments waiting", a.who(r.Call), r.ID, waiting)
	case waiting < limit && a.nextInLine(r.Call, payment):
		a.violate(Overload, "%s refused %v, its sender's next, with room for %d more", a.who(r.Call), r.ID, limit-waiting)
	}
	return true
}

// nextInLine says whether the node knew every lower nonce of the sender to be used.
func (a *audit) nextInLine(call record.Call, payment spec.Payment) bool {
	return payment.Nonce == 0 || a.finalAt(call, slot{payment.From, payment.Nonce - 1})
}

func (a *audit) checkStillCommits(h health, r record.Receipt) {
	end, next := r.Answered+commitBound, never
	if i := slices.IndexFunc(a.fills, func(f fill) bool { return f.at > r.Answered && f.payments > 0 }); i >= 0 {
		next = a.fills[i].at
	}
	if next > end && h.steady(r.Node, r.Answered, end) && next > end+a.hostileTime(r.Answered, next) {
		a.violate(Overload, "%s was overloaded, and no block took a payment in the next 10 s", a.who(r.Call))
	}
}

func (a *audit) diskShort(call record.Call) bool {
	return slices.ContainsFunc(a.Polls, func(p record.Poll) bool {
		return p.Node == call.Node && p.Disk.Paused && p.Answered >= call.Asked-2*record.Second && p.Asked <= call.Answered+2*record.Second
	})
}

// checkWorkedOff wants all that was posted by a surge's end to be in blocks soon after.
func (a *audit) checkWorkedOff(h health, surge record.Fault) {
	backlog, last := 0, surge.To
	for id, p := range a.sent {
		if placed := a.placedAt[slot{p.From, p.Nonce}]; a.firstPost[id] <= surge.To && placed > surge.To {
			backlog, last = backlog+1, max(last, placed)
		}
	}
	blocks := 2 * uint64(backlog) / a.Genesis.MaxBatch
	due := surge.To + recovery + record.Time(blocks)*record.Time(a.Genesis.BlockInterval.Milliseconds())
	end := min(last, due)
	if !h.quorumUp(surge.To, end) || a.termsAt(surge.To).Fork != a.termsAt(end).Fork {
		return
	}
	a.count("surges that had to be worked off")
	a.Counts["ms to work off a surge"] = int(last - surge.To)
	if last > due+a.hostileTime(surge.To, due) {
		a.violate(Overload, "a surge ended at %s with %d payments waiting, and the last of them was in no block until %s", a.at(surge.To), backlog, a.at(last))
	}
}
