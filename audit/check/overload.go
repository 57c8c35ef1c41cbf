package check

import (
	"slices"
	"sort"

	"harbor.example/audit/record"
)

const (
	// leastLimit is the lowest limit on waiting payments: one sender's overdrafts.
	leastLimit = 256
	// refusalMemory covers the 2 s for which a node goes on refusing a sender, and a poll's delay.
	refusalMemory = 4 * record.Second
	// standingWait is how long a payment has waited once its node's queue stands, after which the node may refuse more.
	standingWait = 2 * record.Second
	// congestion is how long a node goes on refusing stalled senders after its full queue stood, and then their later nonces.
	congestion = 12 * record.Second
	// workerWait is how long a call waits for a worker before it may be refused for want of one.
	workerWait = 2 * record.Second
)

// checkOverload wants a 429 only past a limit, other calls left alone, and blocks that go on taking payments.
func (a *audit) checkOverload(h health) {
	for _, p := range a.Probes {
		if p.Code == record.OverloadedCode && p.Kind != record.Post && p.Answered-p.Asked < workerWait {
			a.violate(Overload, "%s refused a %s as overloaded, though the audit stays far under that rate", a.who(p.Call), p.Kind)
		}
	}
	paying, queues := a.payingTimes(), a.standingQueues()
	judged := map[record.Call]bool{} // One refusal a second speaks for each node.
	for _, r := range a.Receipts {
		second := record.Call{Node: r.Node, Answered: r.Answered / record.Second}
		if r.Code != record.OverloadedCode || judged[second] {
			continue
		}
		judged[second] = true
		waiting, diskShort := a.mostWaiting(r.Call)
		if diskShort {
			continue
		}
		stood := slices.ContainsFunc(queues[r.Node], func(q record.Call) bool { return q.Asked <= r.Answered && q.Answered >= r.Asked-congestion })
		if a.count("overloads judged"); waiting < leastLimit && r.Answered-r.Asked < workerWait && (!stood || !a.latelyFull(r.Call)) {
			a.violate(Overload, "%s refused %v as overloaded, with at most %d payments waiting and no full queue that had stood", a.who(r.Call), r.ID, waiting)
		}
		end := r.Answered + commitBound
		terms, later := a.termsAt(r.Answered), a.termsAt(end)
		next := nextEvent(paying, r.Answered, 0)
		if next > end && terms.Checkpoint.Fork == later.Fork && h.whole(r.Node, r.Answered, end) && next > end+a.hostileTime(r.Answered, next) {
			a.violate(Overload, "%s was overloaded, and no block took a payment in the next 10 s", a.who(r.Call))
		}
	}
}

// mostWaiting is an upper bound on the payments that the node held as it answered.
func (a *audit) mostWaiting(call record.Call) (waiting int, diskShort bool) {
	from, to := call.Asked-refusalMemory, call.Answered+record.Second
	for _, poll := range a.Polls {
		if poll.Node == call.Node && poll.Answered >= from && poll.Asked <= to {
			waiting, diskShort = max(waiting, poll.Pending), diskShort || poll.Disk.Paused
		}
	}
	for _, post := range a.Posts {
		if post.Node == call.Node && post.At >= call.Asked-record.Second && post.At <= call.Answered {
			waiting += len(post.Sent)
		}
	}
	return waiting, diskShort
}

// latelyFull reports that the node may have been at a limit recently enough to be congested still.
func (a *audit) latelyFull(call record.Call) bool {
	for at := call.Asked - congestion; at <= call.Answered; at += record.Second {
		if waiting, _ := a.mostWaiting(record.Call{Node: call.Node, Asked: at, Answered: at}); waiting >= leastLimit {
			return true
		}
	}
	return false
}

// standingQueues lists, for each node, the spans in which a payment that it was sent had waited 2 s for its last block.
// The wait ends when that node has the block, which is late if it was cut off.
func (a *audit) standingQueues() map[int][]record.Call {
	polls := make([][]record.Poll, len(a.Nodes))
	for node, spells := range a.spells {
		polls[node] = slices.Concat(spells...)
	}
	queues := map[int][]record.Call{}
	for _, post := range a.Posts {
		var height uint64
		for _, i := range post.Sent {
			height = max(height, a.usedBy[slot{a.Sent[i].From, a.Sent[i].Nonce}].height)
		}
		later := polls[post.Node]
		later = later[sort.Search(len(later), func(i int) bool { return later[i].Answered >= post.At }):]
		fork := a.final[height].Fork
		i := slices.IndexFunc(later, func(p record.Poll) bool { return p.Fork >= fork && p.Height >= height })
		if i >= 0 && later[i].Answered >= post.At+standingWait {
			queues[post.Node] = append(queues[post.Node], record.Call{Asked: post.At + standingWait, Answered: later[i].Answered})
		}
	}
	return queues
}

// payingTimes lists when clients first saw each block that holds payments.
func (a *audit) payingTimes() (events []event) {
	for _, block := range a.blocks {
		if slices.ContainsFunc(block.Batches, a.hasPayments) {
			events = append(events, event{block.Answered, block.Fork})
		}
	}
	slices.SortFunc(events, func(x, y event) int { return int(x.at - y.at) })
	return events
}
