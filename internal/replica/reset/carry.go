package reset

import (
	"slices"
	"sort"
	"time"

	"harbor.example/kestrel/chain"
)

const (
	// reportWait outlasts the 4 s by which validators' views of the anchor may differ.
	reportWait = 4500 * time.Millisecond
	// fetchWait is how far a download of claimed batches may fall behind before it is given up.
	// Each batch that arrives buys back a second, or longer if it is large.
	fetchWait       = 8 * time.Second
	fetchPerBatch   = time.Second
	fetchPerPayment = 25 * time.Microsecond
	// carryWait bounds all the waits together. It runs at every voter at once, so an old set can't use up one voter's after another's.
	carryWait = 2 * fetchWait
	// commitGap is how much later than the idle pace a commit may come, with all its time counted.
	commitGap = 500 * time.Millisecond
	// spareTurn is how long the download stays with one of the orphans that nothing waits for.
	spareTurn = 3 * time.Second
)

// carry works out which orphans the new fork must take over before any fresh batch.
type carry struct {
	// stale says that the head, the orphans or the known headers have changed.
	stale bool
	// route is what this node insists on.
	route route
	// held is how much of the route's path is here.
	held int

	// The carry's clock runs only for a while after each commit, so a partition doesn't use it up.
	counted, countUntil chain.Time
	// spent is what counts toward carryWait: the time waited, less that which batches have bought back.
	waited, behind, spent time.Duration
	// onLoan is behind for the bodies that a loan stands in for. Nothing is given up for it, but they buy it back.
	onLoan time.Duration
	// credited is the highest batch that has bought back time.
	credited uint64
	checking checking
	givenUp  map[chain.BatchRef]bool
	timeouts int
	// closed says that carryWait is over. The route is then made of the legs that were held at that time,
	// so nothing that an old set certifies or serves later can change what this node insists on.
	closed bool
	legs   []leg
	others demands
	// offers are verified, and have no room among the orphans. The fallback reads them too.
	offers []*orphan
}

// A leg is the orphans up to tip, with a certificate for them or for more.
type leg struct {
	cert *chain.Certificate
	tip  chain.BatchRef
}

// A route leads from the head's tip through orphans.
type route struct {
	path []chain.BatchRef
	// target is the certificate that chose the way, and led is how much of the path it covers.
	target *chain.Certificate
	led    int
	// recent is how much of the path the last fork has certified.
	recent int
	// lacks is a header that must come before a better certificate than target can be placed.
	lacks chain.BatchRef
	// below leads on from path through the lower certificates, and gaps are lacks and the headers that others of
	// those lack. They are fetched meanwhile, or hidden blocks could use up every wait before an honest holder was asked.
	below []chain.BatchRef
	gaps  []Gap
	// spare are the orphans that are passed over because they are not here.
	spare []spare
}

// A Gap is the first unknown header below a certificate's tip.
type Gap struct{ Tip, Lacks chain.BatchRef }

type spare struct {
	cert    *chain.Certificate
	missing chain.BatchRef
}

// A Verdict says whether a first proposal suits the carry or the fallback.
type Verdict uint8

// The verdicts.
const (
	Wait Verdict = iota
	Accept
	Refuse
)

// Progress is how far a carry has got.
type Progress struct {
	// Target certifies the start of Path. Others may lead on from it.
	Target *chain.Certificate
	// Path leads on from the head's tip, and the first Held of it are here.
	Path []chain.BatchRef
	Held int
	// Open is how much of Path to propose. It ends with Target, since that is what must convince a voter on another route.
	Open int
	// Lacks is a batch whose header should be fetched, or zero.
	Lacks chain.BatchRef
	// Gaps are that one and those that lower certificates lack. All are pulled at once and apart from the Goal, or a liar's could take the turns.
	Gaps []Gap
	// Reported says that the wait for reports is over, and Done that a fresh batch may follow the head.
	Reported, Done bool
	Timeouts       int
}

// outrankedBy reports that a certificate comes before the whole route.
func (p Progress) outrankedBy(cert *chain.Certificate) bool {
	return p.Target == nil || rank(cert, p.Target) > 0
}

// Changed says that the head has moved, or that batch headers have been learned, forgotten or found invalid.
func (m *Machine) Changed(head chain.Header) { m.in.Head, m.carry.stale = head, true }

// Committed says that a block of the new fork has just become the head.
func (m *Machine) Committed(block chain.Header, now chain.Time) {
	c := &m.carry
	m.countTime(now)
	c.counted, c.countUntil = now, now.Add(m.cfg.IdlePace()+commitGap)
	m.in.Head, c.stale = block, true
}

// Carry returns the carry's progress, which is zero outside a carry.
func (m *Machine) Carry() Progress {
	if !m.carrying() {
		return Progress{}
	}
	m.refreshRoute()
	c := &m.carry
	p := Progress{
		Target: c.route.target, Path: c.route.path, Held: c.held, Lacks: c.route.lacks, Gaps: c.route.gaps,
		Reported: c.waited >= reportWait || m.quorumTold() == inFull, Timeouts: c.timeouts,
	}
	p.Open = min(c.route.led, len(m.ripe(p)))
	p.Done = p.Reported && len(p.Path) == 0 && p.Lacks.ID.IsZero()
	return p
}

// ripe returns as much of the path as may be carried yet. The last fork may have parted from an
// older one's orphans, and given receipts of its own, so those wait for the reports.
func (m *Machine) ripe(p Progress) []chain.BatchRef {
	if p.Reported {
		return p.Path
	}
	return p.Path[:m.carry.route.recent]
}

// HeldBelow returns the highest batch that is here of the lower certificates, while a higher one lacks a header, or 0.
// Others find a holder by its claim, so hidden blocks must not silence that.
func (m *Machine) HeldBelow() uint64 {
	if p := m.Carry(); p.Lacks.ID.IsZero() || p.Held < len(p.Path) {
		return 0
	}
	below := m.carry.route.below
	if held := sort.Search(len(below), func(i int) bool { return !m.cfg.Batches.Holds(below[i]) }); held > 0 {
		return below[held-1].Seq
	}
	return 0
}

// Goal returns the batch to fetch, with all before it. Once the route is here it turns
// to the orphans that other voters insist on, and to those that were passed over.
func (m *Machine) Goal() chain.BatchRef {
	p, c := m.Carry(), &m.carry
	turn := int(c.waited / spareTurn)
	if p.Held < len(p.Path) {
		return p.Path[len(p.Path)-1]
	}
	if !m.carrying() {
		return m.in.Head.Tip
	}
	if below := c.route.below; len(below) > 0 && !m.cfg.Batches.Holds(below[len(below)-1]) {
		return below[len(below)-1]
	}
	if answered := c.others.answered; len(answered) > 0 {
		return answered[0]
	}
	if lacked := m.lackedDemands(); len(lacked) > 0 {
		if len(c.route.spare) == 0 {
			return lacked[turn%len(lacked)]
		}
		if turn%2 == 0 {
			return lacked[turn/2%len(lacked)]
		}
		turn /= 2
	}
	if len(c.route.spare) > 0 {
		return c.route.spare[turn%len(c.route.spare)].cert.Header.Tip
	}
	return m.in.Head.Tip
}

// JudgeCarry is the rule for a first proposal that moves the tip during a carry.
func (m *Machine) JudgeCarry(block chain.Header) Verdict {
	p := m.Carry()
	switch {
	case !block.Carrying && p.Done:
		return Accept
	case block.Carrying && (slices.Contains(m.ripe(p), block.Tip) || m.tolerates(p, block.Tip)):
		return Accept
	case m.in.Now >= m.carry.countUntil:
		// The carry's clock has stopped, and only a commit starts it again.
	case !p.Lacks.ID.IsZero() || (!block.Carrying && len(p.Path) == 0) || slices.Contains(p.Path, block.Tip):
		return Wait // the missing header or reports may be a moment away
	}
	return Refuse
}

// tolerates reports that a certified batch lies beyond the route, where this node would take a fresh one too, or that its
// certificate outranks the target. So every voter takes the highest of the honest voters' targets.
// It can't know which certificates other voters have kept or given up, and so which they insist on.
func (m *Machine) tolerates(p Progress, tip chain.BatchRef) bool {
	if !p.Reported || !p.Lacks.ID.IsZero() {
		return false
	}
	end, oldest := m.in.Head.Tip, m.Origin().Fork
	if len(p.Path) > 0 {
		end = p.Path[len(p.Path)-1]
	}
	backs := func(cert *chain.Certificate) bool {
		from := end
		if p.outrankedBy(cert) {
			from = m.in.Head.Tip
		}
		path, _ := m.cfg.Batches.Between(from, cert.Header.Tip)
		return slices.Contains(path, tip)
	}
	return (m.carry.others.proposed != nil && backs(m.carry.others.proposed)) ||
		slices.ContainsFunc(m.orphans, func(o *orphan) bool { return o.Header.Fork >= oldest && backs(o.Certificate) })
}

func (m *Machine) advanceCarry() {
	c := &m.carry
	if c.countUntil == 0 && m.in.Head.Fork == m.fork {
		m.Committed(m.in.Head, m.in.Now) // the head came from the disk or from the anchor
	}
	m.refreshRoute()
	m.countTime(m.in.Now)
	missing := m.missing()
	if !missing.ID.IsZero() && c.behind >= fetchWait {
		m.giveUp(missing)
	}
	if !c.closed && c.spent >= carryWait {
		m.closeCarry()
	}
	m.findProbes()
	if m.reached(c.countUntil) {
		return
	}
	if !c.closed {
		m.reached(m.in.Now.Add(carryWait - c.spent))
	}
	if c.waited < reportWait {
		m.reached(m.in.Now.Add(reportWait - c.waited))
	}
	if !missing.ID.IsZero() {
		m.reached(m.in.Now.Add(fetchWait - c.behind))
	}
}

// countTime reads no status, so no peer can hurry it. A node that lacks the tip itself, or has it
// by a loan that may yet be taken back, is still catching up, and has not begun to wait for orphans.
func (m *Machine) countTime(now chain.Time) {
	c := &m.carry
	passed := max(min(now, c.countUntil).Sub(c.counted), 0)
	c.counted = c.counted.Add(passed)
	c.waited += passed
	if !m.cfg.Batches.Holds(m.in.Head.Tip) || m.in.Borrowing || (c.held > 0 && m.lent(m.in.Head.Tip) && m.lent(c.route.path[0])) {
		return
	}
	passed = m.lessOwnChecks(passed)
	c.spent += passed
	if !m.missing().ID.IsZero() {
		c.behind += passed
	} else if c.held > 0 && m.borrowed(c.route.path[c.held-1]) {
		c.onLoan += passed
	}
}

// lent reports that a batch which is held has no body here.
func (m *Machine) lent(ref chain.BatchRef) bool {
	b, _ := m.cfg.Batches.Find(ref.ID)
	return b.Borrowed && !b.Stored
}

// borrowed reports that a batch which is held rests on a loan.
func (m *Machine) borrowed(ref chain.BatchRef) bool {
	b, _ := m.cfg.Batches.Find(ref.ID)
	return b.Borrowed
}

// closeCarry ends all waits, and fixes the orphans that this node insists on.
func (m *Machine) closeCarry() {
	c := &m.carry
	for _, l := range m.legs() {
		path, _ := m.cfg.Batches.Between(m.in.Head.Tip, l.tip)
		if held := m.heldOf(path); held > 0 {
			c.legs = append(c.legs, leg{l.cert, path[held-1]})
		}
	}
	if missing := m.missing(); !missing.ID.IsZero() {
		m.giveUp(missing)
	}
	c.closed, c.stale = true, true
}

func (m *Machine) giveUp(missing chain.BatchRef) {
	c := &m.carry
	if !c.givenUp[missing] {
		c.timeouts++
	}
	c.givenUp[missing], c.behind, c.stale = true, 0, true
	m.out.GaveUp = missing
}

// missing returns the batch that the carry is waiting for, or zero.
func (m *Machine) missing() chain.BatchRef {
	c := &m.carry
	if c.held < len(c.route.path) {
		return c.route.path[c.held]
	}
	return c.route.lacks
}

func (m *Machine) refreshRoute() {
	c := &m.carry
	if c.stale || slices.ContainsFunc(c.route.spare, func(s spare) bool { return m.cfg.Batches.Holds(s.missing) }) {
		c.stale, c.held, c.route = false, 0, m.findRoute()
	}
	c.held += m.heldOf(c.route.path[c.held:])
	m.earnTime(c.route.path)
	m.earnTime(c.route.below)
}

// earnTime gives time back for the batches of a path that have newly come. One that a loan covers earns it when its body does.
func (m *Machine) earnTime(path []chain.BatchRef) {
	c := &m.carry
	if len(path) > 0 && path[0].Seq <= c.credited {
		path = path[min(c.credited-path[0].Seq+1, uint64(len(path))):]
	}
	for _, ref := range path {
		b, _ := m.cfg.Batches.Find(ref.ID)
		if m.lent(ref) || !m.cfg.Batches.Holds(ref) {
			return
		}
		earned := time.Duration(b.Header.Count) * fetchPerPayment
		left := m.credit.buyBack(c.behind+c.onLoan, earned, fetchPerBatch-earned)
		c.credited, c.spent = ref.Seq, c.spent-(c.behind+c.onLoan-left)
		c.behind, c.onLoan = max(left-c.onLoan, 0), min(left, c.onLoan)
	}
}

// legs returns what the route is chosen from, highest first.
func (m *Machine) legs() (legs []leg) {
	if m.carry.closed {
		return m.carry.legs
	}
	oldest := m.Origin().Fork
	for _, o := range m.orphans {
		if o.Header.Fork >= oldest && !m.DatedAhead(o.Header.Tip) {
			legs = append(legs, leg{o.Certificate, o.Header.Tip})
		}
	}
	return m.withOffers(legs)
}

// findRoute takes the highest certificate that extends the tip, then the highest among its
// descendants, and so on. Of one that it has given up, it still takes the batches that are here.
func (m *Machine) findRoute() (r route) {
	end, legs := m.in.Head.Tip, m.legs()
	for i, l := range legs {
		path, missing := m.cfg.Batches.Between(end, l.tip)
		held := m.heldOf(path)
		if held < len(path) {
			missing = path[held]
		}
		switch {
		case missing.ID.IsZero():
		case m.carry.closed || m.carry.givenUp[missing]:
			r.spare, path = append(r.spare, spare{l.cert, missing}), path[:held]
		case len(path) == 0:
			r.lacks = missing
			r.below, r.gaps = m.lookBelow(end, legs[i:])
			return r
		}
		if len(path) == 0 {
			continue
		}
		if r.target == nil {
			r.target, r.led = l.cert, len(path)
		}
		r.path, end = append(r.path, path...), path[len(path)-1]
		if l.cert.Header.Fork+1 == m.fork {
			r.recent = len(r.path)
		}
	}
	return r
}

// lookBelow returns the path that some legs would give from a batch on, and the headers that they lack.
func (m *Machine) lookBelow(from chain.BatchRef, legs []leg) (path []chain.BatchRef, gaps []Gap) {
	for _, l := range legs {
		if more, lacks := m.cfg.Batches.Between(from, l.tip); len(more) > 0 {
			path, from = append(path, more...), l.tip
		} else if !lacks.ID.IsZero() && !slices.ContainsFunc(gaps, func(g Gap) bool { return g.Lacks == lacks }) {
			gaps = append(gaps, Gap{l.tip, lacks})
		}
	}
	return path, gaps
}

func (m *Machine) heldOf(path []chain.BatchRef) (held int) {
	for held < len(path) && m.cfg.Batches.Holds(path[held]) {
		held++
	}
	return held
}
