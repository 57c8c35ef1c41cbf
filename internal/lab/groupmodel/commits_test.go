package groupmodel

import (
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/slow"
)

// The second model's rules for a saved commit that stands in for a notice. A commit bears neither the anchor's time nor its
// word on the entries that it rests on, and validators go on committing while the anchor is down.

const (
	takesNoCommitBack flaw = "a commit counts as a notice does, but no roll call takes it back"
	ignoresItsCommit  flaw = "a latecomer counts in a roll call without handing back its commit"
	countsWhileDue    flaw = "a commit counts while a registration is due"
	takesBackWhileDue flaw = "a commit is taken back while a registration is due"
	keepsOnceDue      flaw = "a commit that came back stands when later entries show a registration to be due"
	asksNobodyAgain   flaw = "such a commit is dropped, and earlier answers still count"
	needsNoStart      flaw = "a commit counts from a validator that lacks the newest start"
	needsNoCheckpoint flaw = "a commit counts from a validator whose checkpoint is more than one proof below it"
)

// reach is the most blocks in one proof.
const reach = 1

func (s story) isDue() bool { return strings.Contains(string(s), "#") }

// logsWhileDue returns the highest block that was logged in an epoch with a registration due. No block here includes that.
func (s story) logsWhileDue() byte {
	_, rest, _ := strings.Cut(string(s), "#")
	return story(rest).checkpoint()
}

// commit yields the steps of time and of the chain. A validator that has answered the roll call tells of no more commits.
func (c chain) commit(m moment, move moves) {
	if next := m; m.log.isDue() && !m.calling {
		next.expired = true
		move("the deadline passes", next)
	}
	for i, h := range m.holders {
		if next := m; h.kept < c.blocks() && !h.log.hasReset() && !h.answered {
			if next.holders[i].kept++; !m.expired {
				next.inTime = max(m.inTime, h.kept+1)
			}
			move(fmt.Sprint(i, " saves the commit of block ", h.kept+1), next)
		}
	}
}

// standsIn reports that a validator's commit counts for the notice that is out.
func (c chain) standsIn(m moment, h holder) bool {
	start := strings.LastIndexFunc(string(m.log), isStart)
	return h.kept >= m.notice && m.log.extends(h.log) && !m.inherited &&
		(!m.log.isDue() || c.flaw == countsWhileDue) &&
		(len(h.log) > start || c.flaw == needsNoStart) &&
		(h.log.checkpoint()+reach >= m.notice || c.flaw == needsNoCheckpoint)
}

func (c chain) inheritingCommit(m moment, h holder) moment {
	height := min(h.kept, m.log.checkpoint()+reach)
	if c.flaw == takesNoCommitBack || h.log.hasReset() || (m.log.isDue() && c.flaw != takesBackWhileDue) || !m.log.awaits(height) || height <= m.notice {
		return m
	}
	m.notice, m.inherited, m.unnoticed = height, true, true
	return m
}

// withdrawing drops a commit once entries show that it may be late. It may have stood for a notice, so all must answer again.
func (c chain) withdrawing(m moment) moment {
	if !m.unnoticed || !m.log.isDue() || c.flaw == keepsOnceDue {
		return m
	}
	m.notice, m.inherited, m.unnoticed = 0, false, false
	for i := range m.holders {
		m.holders[i].answered = m.holders[i].answered && c.flaw == asksNobodyAgain
	}
	return m
}

var (
	throughADeadline = chain{starts: 1, restores: 1, commits: true, oneBlock: true, deadlines: true}
	twoBlocks        = chain{starts: 1, restores: 1, commits: true}
	twoRestores      = chain{starts: 2, restores: 2, commits: true, oneBlock: true}
)

func TestCommitsInPlaceOfNoticesLoseNoFinalBlockAndLogNoLateOne(t *testing.T) {
	throughADeadline.mustHold(t)
}

func TestEachWeakerRuleForCommitsBreaksAPromise(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for f, c := range map[flaw]chain{
		takesNoCommitBack: throughADeadline, countsWhileDue: throughADeadline, takesBackWhileDue: throughADeadline,
		keepsOnceDue: throughADeadline, asksNobodyAgain: throughADeadline,
		needsNoCheckpoint: twoBlocks, ignoresItsCommit: twoRestores, needsNoStart: twoRestores,
	} {
		t.Run(string(f), func(t *testing.T) {
			t.Parallel()
			c.flaw = f
			states, broken := c.search()
			if t.Log(states, "states:", broken); broken == "" {
				t.Fatal("no promise was broken")
			}
		})
	}
}

func TestCommitsLoseNoFinalBlockInLargeWorlds(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	t.Run("two blocks", twoBlocks.mustHold)
	t.Run("two restores", twoRestores.mustHold)
}
