package sim

import (
	"cmp"
	"errors"
	"math"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/release"
)

// handBackPage is small, so that a restore takes several.
const handBackPage = 16

// An anchorReader does for a process what a node's reader does, over calls to the group.
type anchorReader struct {
	*process
	anchorClient
	// answering names a roll call whose outcome it has yet to read.
	answering chain.Hash
	// source is the process that sends it entries on a line, or nil.
	source *memberLife
}

func (p *process) startReading() {
	r := &anchorReader{process: p, anchorClient: anchorClient{p.w.group, p.w.dice.IntN(len(p.w.group.members))}}
	p.reader = r
	r.onLoop(0, r.poll)
	r.onLoop(0, r.keepLines)
	r.askHead()
}

func (r *anchorReader) onLoop(after time.Duration, work func()) {
	r.later(after, func() { r.input(work) })
}

func (r *anchorReader) retry(error) { r.onLoop(r.w.dice.span(retryAnchor, 3*retryAnchor), r.poll) }

func (r *anchorReader) isCutOff() bool {
	return r.cutFromAnchor || r.w.adversary.ignoresDeadline(r.process)
}

func (r *anchorReader) poll() {
	if r.isCutOff() || r.doomed() || (r.sparesAnchor && r.answering.IsZero()) {
		r.retry(nil)
		return
	}
	if !r.replica.Poll.Prepare(r.answering) {
		r.onLoop(savePoll, r.poll)
		return
	}
	read := &service.Read{Holding: r.replica.Poll.Holding(), ByNode: true, Lined: r.source != nil, Limit: pick(r.w.dice, 4, remote.MaxPage), Summarized: r.replica.Poll.Feed.Summarized()}
	if read.Reader, read.Build = r.id, release.Running(); r.w.adversary.deniesNotice(r.process) {
		read.Noted, read.Kept = 0, 0
	}
	r.call(func(m *anchorMember, reply func(func())) {
		life := m.life
		m.servePoll(read, func(page remote.Page, err error) {
			reply(func() {
				r.onLoop(r.lag, func() {
					if m.life != life { // the anchor holds a lagged answer back, and so it dies with the process
						err = errAnchorUnreachable
					}
					r.take(read, page, err)
				})
			})
		})
	}, r.retry)
}

// servePoll is the server's part.
func (m *anchorMember) servePoll(read *service.Read, done func(remote.Page, error)) {
	m.life.AwaitRoll(func(err error) {
		if err != nil {
			done(remote.Page{}, err)
			return
		}
		m.serveCalled(read, done)
	})
}

func (m *anchorMember) serveCalled(read *service.Read, done func(remote.Page, error)) {
	life, w := m.life, m.g.w
	if _, err := life.View().Check(read); !service.IsDenial(err) {
		m.servePassed(read, done)
		return
	}
	life.Fresh(func(err error) {
		if err == nil {
			life.HearOffer(&read.Holding)
			_, err = life.View().Check(read)
		}
		if service.IsDenial(err) && life.View().Stage.Signs() && !m.g.checks.lost[read.Hash] && w.model.closing.closed == nil {
			w.fail(checkOneHistory, "%s signs, and tells a node: %v", m, err)
		}
		done(remote.Page{}, errors.Join(err, errAskAgain))
	})
}

var errAskAgain = errors.New("ask again")

func (m *anchorMember) servePassed(read *service.Read, done func(remote.Page, error)) {
	life, w := m.life, m.g.w
	first := life.View()
	held, err := first.Check(read)
	var roll *chain.Hash
	if err == nil {
		_, roll, err = life.Hear(&read.Holding)
	}
	if err != nil || roll != nil {
		done(remote.Page{Roll: roll}, err)
		return
	}
	if first.Stage.Signs() {
		w.byKey[read.Reader][0].notePoll(read.Able)
	}
	giveUp, answered := w.now.Add(remote.PollWait), false
	if !first.Stage.Signs() {
		giveUp = w.now.Add(service.AnswerEvery)
	}
	var look func(woken bool)
	look = func(woken bool) {
		view := life.View()
		if answered || m.life != life {
			return
		}
		page, hold, err := view.Page(read, held)
		if !view.Continues(first) {
			err = service.ErrNotLeading
		}
		if hold = min(hold, giveUp.Sub(w.now)); err != nil || hold <= 0 {
			answered = true
			done(page, err)
			return
		}
		if woken {
			life.polls = append(life.polls, func() { look(true) })
		}
		w.after(max(hold, time.Millisecond), func() { look(false) })
	}
	look(true)
}

func (r *anchorReader) take(read *service.Read, page remote.Page, err error) {
	switch {
	case r.isCutOff():
		r.retry(nil)
		return
	case service.IsDenial(err):
		r.handBack(read.Holding)
		return
	case err != nil:
		r.retry(err)
		return
	}
	if r.answering = (chain.Hash{}); page.Roll != nil {
		r.answering = *page.Roll
	}
	r.replica.Poll.Answered()
	log := r.replica.Anchor()
	known := log.Len()
	r.mustFit(r.replica.Poll.TakeSummary(&page))
	if log.Len() > known {
		r.w.note("skipped to a summary", r.process)
		r.skippedTo = log.FirstFork()
	}
	r.mustFit(r.replica.Poll.TakeEntries(&page))
	if refill := r.replica.Poll.Refill(page.LostBefore, handBackPage); len(refill.Entries) > 0 {
		r.send(read.Holding, refill, func(remote.HandedBack, error) {})
	}
	switch {
	case page.Notice != nil && r.w.adversary.deniesNotice(r.process), page.Notice == nil && page.Gap && log.Len() == known:
		r.retry(nil)
	default:
		r.poll()
	}
}

// mustFit lets only a node that holds lost entries refuse what the anchor sends.
func (r *anchorReader) mustFit(refusal error) {
	if !r.g.checks.lost[r.replica.Anchor().Hash()] && r.w.model.closing.closed == nil {
		r.w.must(refusal)
	}
}

func (r *anchorReader) acknowledge(held *remote.Holding) {
	if r.isCutOff() {
		return
	}
	r.call(func(m *anchorMember, reply func(func())) {
		reply(func() {})
		r.w.after(0, func() {
			m.onceLevel(held.Len, 200*time.Millisecond, func(life *memberLife) {
				if _, err := life.View().Check(&service.Read{Holding: *held}); err == nil {
					_ = life.Acknowledge(held) // the next poll says it again
				}
			})
		})
	}, func(error) {})
}

func (r *anchorReader) handBack(held remote.Holding) {
	has, anchored := uint64(math.MaxUint64), r.replica.Anchor().Checkpoint()
	if leader := cmp.Or(r.g.members[r.via%len(r.g.members)].leaderInReach(), r.g.leader()); leader != nil {
		has, anchored = leader.life.Length(), leader.life.View().Log().Checkpoint()
	}
	page, summary := r.replica.Poll.HandBack(held, has, handBackPage)
	if page.Commit = r.replica.Poll.Commit(held, anchored.Height); page.Commit != nil {
		r.w.note("commit handed back", r.process)
	}
	if held.Noted == 0 { // a liar's
		page.Notice = nil
	}
	r.w.note("hand-back", r.process)
	r.send(held, page, func(back remote.HandedBack, err error) {
		switch {
		case err == nil && back.Waiver != nil:
			r.onLoop(0, func() { r.retry(r.replica.Poll.Waiver(back.Waiver)) })
		case err == nil && back.Roll != nil:
			r.answering = *back.Roll
			r.retry(nil)
		case err == nil && back.WantsSummary:
			r.send(held, summary, func(_ remote.HandedBack, err error) { r.retry(err) })
		case err == nil && back.Entries > has:
			r.onLoop(0, r.poll)
		default:
			r.retry(err)
		}
	})
}

func (r *anchorReader) send(held remote.Holding, page remote.HandBack, done func(remote.HandedBack, error)) {
	checked, err := service.CheckHandBack(r.w.genesis, r.w.chainID, r.w.verifier(), held, page)
	r.w.must(err)
	r.call(func(m *anchorMember, reply func(func())) {
		m.life.HearOffer(&held)
		life, answer := m.life, func(back remote.HandedBack, err error) { reply(func() { done(back, err) }) }
		life.Fresh(func(err error) {
			if err != nil {
				answer(remote.HandedBack{}, err)
			} else {
				life.HandBack(checked, answer)
			}
		})
	}, func(err error) { done(remote.HandedBack{}, err) })
}

// askHead asks again while its log is not fresh, as a node's later challenges do.
func (r *anchorReader) askHead() {
	again := func(error) { r.later(3*retryAnchor, r.askHead) }
	if r.isCutOff() {
		again(nil)
		return
	}
	r.head(r.challenge, func(head anchor.Head) {
		r.onLoop(r.lag, func() {
			if head.Challenge != r.challenge { // a takeover has called it off
				return
			}
			r.mustFit(r.replica.Poll.Freshness.Head(head))
			r.onLoop(time.Second, func() {
				if !r.replica.Poll.Freshness.Fresh() {
					r.askHead()
				}
			})
		})
	}, again)
}
