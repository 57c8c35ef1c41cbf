package groupmodel

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/slow"
)

// A second model, of what the first leaves out: notices, final blocks, a reset, and validators that miss a roll call.
// The group is one process here. Three validators are honest, and the fourth says whatever does harm, or is down.

const (
	waitsForTheNotice flaw = "a lost proof is logged again only once a quorum has saved a notice"
	needsItsWaiver    flaw = "a latecomer counts in a roll call only if it could have its waiver"
	ignoresItsBlocks  flaw = "a latecomer counts in a roll call without handing back its notice and its proof"
	ignoresItsProof   flaw = "a latecomer hands back its notice, but not its proof"
	trustsTheNotice   flaw = "a notice that was handed back is logged at once"
)

// A story is a log. Its letters are starts (a, b, ...), proofs of blocks (1, 2), an epoch (-), one at whose end a
// registration is due (#), and a reset (!).
type story string

func isStart(entry rune) bool { return entry >= 'a' }

func (s story) checkpoint() (height byte) {
	if i := strings.LastIndexAny(string(s), "12"); i >= 0 {
		height = s[i] - '0'
	}
	return height
}

func (s story) hasReset() bool { return strings.Contains(string(s), "!") }

func (s story) extends(other story) bool { return strings.HasPrefix(string(s), string(other)) }

func (s story) awaits(height byte) bool { return !s.hasReset() && height > s.checkpoint() }

// lateFor returns how much another log shares with this one, if that went on by a start which this one missed.
func (s story) lateFor(log story) (shared int, late bool) {
	for shared < min(len(s), len(log)) && s[shared] == log[shared] {
		shared++
	}
	return shared, shared < min(len(s), len(log)) && isStart(rune(log[shared]))
}

type holder struct {
	log   story
	noted byte
	// kept is the highest commit on its disk.
	kept     byte
	answered bool
}

type moment struct {
	log                story
	notice             byte
	calling, inherited bool
	// unnoticed says that the inherited block came back as a commit.
	unnoticed bool
	holders   [readers]holder
	// expired says that a deadline has passed, and inTime is the highest block that was noticed or committed before that.
	expired bool
	inTime  byte
	// final is the highest block that was ever logged.
	final            byte
	starts, restores byte
}

type chain struct {
	flaw             flaw
	starts, restores byte
	// commits lets a saved commit stand in for a notice, as commits_test.go describes.
	commits bool
	// oneBlock leaves out the second, and deadlines makes the epoch one with a registration due. Each keeps a search small.
	oneBlock, deadlines bool
}

func (c chain) blocks() byte {
	if c.oneBlock {
		return 1
	}
	return 2
}

type moves func(what string, next moment)

func (m moment) logging(height byte) moment {
	if m.log, m.final = m.log+story('0'+rune(height)), max(m.final, height); m.notice <= height {
		m.notice, m.inherited, m.unnoticed = 0, false, false
	}
	return m
}

func (m moment) inheriting(height byte) moment {
	if m.log.awaits(height) && height > m.notice {
		m.notice, m.inherited, m.unnoticed = height, true, false
	}
	return m
}

// disturb yields the steps that a chain needs none of to come to rest.
func (c chain) disturb(m moment, move moves) {
	for kept := 1; kept <= len(m.log) && m.starts < c.starts && !m.calling; kept++ {
		next := m
		next.log, next.notice, next.inherited, next.calling, next.starts = m.log[:kept], 0, false, true, m.starts+1
		if next.unnoticed = false; kept < len(m.log) {
			next.restores++
		}
		if next.restores <= c.restores {
			move(fmt.Sprint("the anchor starts on ", next.log), next)
		}
	}
	if c.commits {
		c.commit(m, move)
	}
	if m.calling || m.inherited || m.log.hasReset() {
		return
	}
	next := m
	if next.notice = max(m.notice, m.log.checkpoint()) + 1; next.notice <= c.blocks() && !m.expired {
		next.inTime = max(m.inTime, next.notice)
		move("it signs a notice", next)
	}
	next = m
	next.log, next.notice = m.log+"!", 0
	move("it resets", next)
	if next = m; !strings.ContainsAny(string(m.log), "-#") {
		if next.log += "-"; c.deadlines {
			next.log = m.log + "#"
		}
		move("an epoch ends", next)
	}
}

// work yields the steps of the anchor and the honest validators, of which a quorum needs so many.
func (c chain) work(m moment, quorum int, move moves) {
	answered, saved := 0, 0
	for i, h := range m.holders {
		if h.answered {
			answered++
		}
		if start := strings.LastIndexFunc(string(m.log), isStart); h.log.extends(m.log[:start+1]) && m.log.extends(h.log) && h.noted >= m.notice {
			saved++
		} else if c.standsIn(m, h) {
			saved++
		}
		if m.calling {
			c.answer(m, i, move)
		} else {
			c.read(m, i, move)
		}
	}
	switch {
	case m.calling && answered >= quorum:
		m.log, m.calling = m.log+story('a'+rune(m.starts)), false
		for i := range m.holders {
			m.holders[i].answered = false
		}
		m.expired = m.expired && m.log.isDue() // otherwise the deadline was lost, and comes again
		move("the roll call ends", m)
	case !m.calling && m.notice > 0 && (saved >= quorum || (m.inherited && c.flaw == trustsTheNotice)):
		move("a block becomes final", m.logging(m.notice))
	}
}

func (c chain) answer(m moment, i int, move moves) {
	h := m.holders[i]
	shared, late := h.log.lateFor(m.log)
	if !h.log.awaits(h.noted) {
		h.noted = 0
	}
	switch {
	case len(h.log) > len(m.log) && h.log.extends(m.log):
		if m.log = h.log; !m.log.awaits(m.notice) {
			m.notice, m.inherited, m.unnoticed = 0, false, false
		}
		move(fmt.Sprint(i, " hands back ", h.log), c.withdrawing(m))
		return
	case m.log.extends(h.log):
		m = c.inheritingCommit(m.inheriting(h.noted), h)
	case !late || strings.ContainsFunc(string(h.log[shared:]), isStart) || (c.flaw == needsItsWaiver && !mayWaive(m.log[shared:], h.log[shared:])):
		return
	case c.flaw == ignoresItsProof:
		m = m.inheriting(h.noted)
	case c.flaw != ignoresItsBlocks:
		if m = m.inheriting(h.noted).inheriting(h.log.checkpoint()); c.flaw != ignoresItsCommit {
			m = c.inheritingCommit(m, h)
		}
	}
	m.holders[i].answered = true
	move(fmt.Sprint(i, " answers with ", h.log), m)
}

func mayWaive(since, lost story) bool { return since.checkpoint() >= lost.checkpoint() }

func (c chain) read(m moment, i int, move moves) {
	h := &m.holders[i]
	shared, late := h.log.lateFor(m.log)
	switch lost := h.log.checkpoint(); {
	case h.log == m.log:
		h.noted = max(h.noted, m.notice)
		move(fmt.Sprint(i, " saves the notice"), m)
	case m.log.extends(h.log):
		h.log = m.log[:len(h.log)+1]
		move(fmt.Sprint(i, " reads ", h.log), m)
	case late && mayWaive(m.log[shared:], h.log[shared:]):
		h.log = m.log[:shared+1]
		move(fmt.Sprint(i, " gets a waiver"), m)
	case late && m.inherited && m.notice >= lost && m.log.awaits(lost) && c.flaw != waitsForTheNotice:
		move(fmt.Sprint(i, " has its proof logged again"), m.logging(lost))
	}
}

// comesToRest has the honest three go on with no help from the fourth.
func (c chain) comesToRest(m moment) bool {
	for moved := true; moved; {
		was := m
		c.work(was, readers, func(_ string, next moment) {
			if m == was {
				m = next
			}
		})
		moved = m != was
	}
	return !m.calling && m.notice == 0 && !slices.ContainsFunc(m.holders[:], func(h holder) bool { return h.log != m.log })
}

// search returns the shortest run that breaks a promise, or "". A chain that is restored twice may need its operator.
func (c chain) search() (states int, broken string) {
	type origin struct {
		from moment
		by   string
	}
	first := moment{log: "a", holders: [readers]holder{{log: "a"}, {log: "a"}, {log: "a"}}}
	seen := map[moment]origin{first: {}}
	for queue := []moment{first}; len(queue) > 0; queue = queue[1:] {
		m := queue[0]
		if !m.calling && m.log.hasReset() && m.log.checkpoint() < m.final {
			broken = "a reset takes a final block back"
		} else if m.log.logsWhileDue() > m.inTime {
			broken = "a block that missed the deadline becomes final"
		} else if m.restores < 2 && !c.comesToRest(m) {
			broken = "three honest validators of four can't go on"
		}
		if broken != "" {
			var steps string
			for ; m != first; m = seen[m].from {
				steps = "\n  " + seen[m].by + steps
			}
			return len(seen), broken + steps
		}
		move := func(what string, next moment) {
			if !c.deadlines {
				next.inTime = 0
			}
			slices.SortFunc(next.holders[:], func(a, b holder) int { // they are alike
				return cmp.Or(cmp.Compare(a.log, b.log), cmp.Compare(a.noted, b.noted), cmp.Compare(a.kept, b.kept))
			})
			if _, known := seen[next]; !known {
				seen[next], queue = origin{m, what}, append(queue, next)
			}
		}
		c.disturb(m, move)
		c.work(m, readerQuorum, move)
	}
	return len(seen), ""
}

func (c chain) mustHold(t *testing.T) {
	t.Parallel()
	states, broken := c.search()
	if t.Log(states, "states"); broken != "" {
		t.Fatal(broken)
	}
}

func TestLatecomersToOneRestoreLoseNoFinalBlockAndHaltNoChain(t *testing.T) {
	chain{starts: 1, restores: 1}.mustHold(t)
}

func TestEachWeakerRuleForLatecomersBreaksAPromise(t *testing.T) {
	slow.Test(t)
	for _, f := range []flaw{waitsForTheNotice, needsItsWaiver, ignoresItsBlocks, ignoresItsProof, trustsTheNotice} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			states, broken := chain{flaw: f, starts: 2, restores: 2}.search()
			if t.Log(states, "states:", broken); broken == "" {
				t.Fatal("no promise was broken")
			}
		})
	}
}
