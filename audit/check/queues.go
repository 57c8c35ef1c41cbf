package check

import (
	"slices"
	"sort"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

// lingering is how long a queue may keep what a block has settled.
const lingering = 5 * record.Second

// queueView is what the record shows of the payments that waited.
type queueView struct {
	firstPost      map[spec.Hash]record.Time
	rivals         map[slot]int
	placedAt       map[slot]record.Time // when clients first saw a block use the nonce
	fills          []fill
	all, contested stays // of the valid payments, and of those that have a rival
}

// stays lists, in order, when each of some payments first could be in a queue, and last.
type stays struct{ arrived, gone []record.Time }

func (s *stays) add(arrived, gone record.Time) {
	s.arrived, s.gone = append(s.arrived, arrived), append(s.gone, max(arrived, gone))
}

func (s *stays) sort() {
	slices.Sort(s.arrived)
	slices.Sort(s.gone)
}

// between counts the stays that overlap two moments.
func (s *stays) between(from, to record.Time) int {
	arrived, _ := slices.BinarySearch(s.arrived, to+1)
	gone, _ := slices.BinarySearch(s.gone, from)
	return arrived - gone
}

// fill is a batch, as clients first saw it in a block.
type fill struct {
	at       record.Time
	payments int
}

func (a *audit) findQueues() {
	a.queueView = queueView{firstPost: map[spec.Hash]record.Time{}, rivals: map[slot]int{}, placedAt: map[slot]record.Time{}}
	ids := make([]spec.Hash, len(a.Sent))
	for i, p := range a.Sent {
		ids[i] = p.Digest(a.chain)
	}
	for _, post := range slices.Backward(a.Posts) {
		for _, i := range post.Sent {
			a.firstPost[ids[i]] = post.At
		}
	}
	sightings, seen := slices.Clone(a.Blocks), map[spec.Hash]bool{}
	slices.SortStableFunc(sightings, func(x, y record.Block) int { return int(x.Answered - y.Answered) })
	for _, block := range sightings {
		for _, id := range block.Batches {
			if !seen[id] {
				seen[id] = true
				a.addFill(a.batches[id], block.Answered)
			}
		}
	}
	for _, p := range a.sent {
		a.rivals[slot{p.From, p.Nonce}]++
	}
	for id, p := range a.sent {
		at := slot{p.From, p.Nonce}
		left := a.sweptAfter(record.Time(p.Expiry()) * record.Second)
		if user, used := a.usedBy[at]; used {
			left = min(left, a.sweptAfter(a.anchoredAt(user.height)))
		}
		a.all.add(a.firstPost[id], left)
		if a.rivals[at] > 1 {
			a.contested.add(a.firstPost[id], left)
		}
	}
	a.all.sort()
	a.contested.sort()
}

func (a *audit) addFill(batch spec.Batch, at record.Time) {
	a.fills = append(a.fills, fill{at, len(batch.Payments)})
	for _, p := range batch.Payments {
		if _, again := a.placedAt[slot{p.From, p.Nonce}]; !again {
			a.placedAt[slot{p.From, p.Nonce}] = at
		}
	}
}

// sweptAfter is by when a node that follows the chain has dropped what was settled at some time.
func (a *audit) sweptAfter(t record.Time) record.Time {
	if i := sort.Search(len(a.fills), func(i int) bool { return a.fills[i].at > t+record.Second }); i < len(a.fills) {
		return a.fills[i].at + lingering
	}
	return never
}

func (a *audit) anchoredAt(height uint64) record.Time {
	if i := sort.Search(len(a.proofs), func(i int) bool { return a.proofs[i].Checkpoint.Height >= height }); i < len(a.proofs) {
		return a.proofs[i].Seen
	}
	return never
}

// mostWaiting is an upper bound on what one node held between two moments. Nodes hand payments to each other, so it counts all posts.
func (a *audit) mostWaiting(from, to record.Time) int {
	waiting := a.all.between(from, to)
	for _, b := range a.Ballast {
		if b.At <= to && a.sweptAfter(b.Expires) >= from {
			waiting += b.Payments - b.Refused
		}
	}
	return waiting
}

// crowded says whether a queue may have been half full between two moments.
func (a *audit) crowded(from, to record.Time) bool {
	return a.mostWaiting(from, to) >= a.Genesis.QueueLimit()/2
}

// busy says whether a batch was over half full between two moments.
func (a *audit) busy(from, to record.Time) bool {
	return slices.ContainsFunc(a.fills, func(f fill) bool { return f.at >= from && f.at <= to && 2*f.payments > int(a.Genesis.MaxBatch) })
}

// steady says whether this node and a quorum were up throughout, with no reset and no carry.
func (h health) steady(node int, from, to record.Time) bool {
	checkpoint := h.termsAt(from).Checkpoint
	return checkpoint.Fork == h.termsAt(to).Fork && !checkpoint.Carrying && h.whole(node, from, to)
}
