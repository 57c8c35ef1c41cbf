package sim

import (
	"cmp"
	"errors"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
)

var (
	errAnchorUnreachable = errors.New("the anchor can't be reached")
	errProofHeld         = errors.New("proofs are held")
)

// anchorHost is the machine that the anchor runs on. Its clock is the world's.
type anchorHost struct {
	key       chain.Signer
	disk      *disk.Memory
	fuse      *fuse
	authority *authority.Authority
	// announced is the last pending proof that the nodes were sent.
	announced *authority.Pending
	// reads counts the times that a node was shown the log.
	reads int
	// holds counts the faults that lose every proof.
	holds int
	// renewsNothing loses every request for a fork.
	renewsNothing bool
	// uploadTime is how long each certificate of a proof takes to arrive.
	uploadTime time.Duration
}

func (w *world) startAnchor() {
	a := &w.anchor
	if a.authority != nil {
		return
	}
	w.note("anchor start")
	authority, err := authority.Load(w.genesis, a.key, w.verifier(), a.disk)
	w.must(err)
	authority.StartOn(w.plan.protocol)
	_, err = authority.Direct().Tick(w.now)
	w.must(err)
	a.authority = authority
	authority.SetPeriod(cmp.Or(w.plan.summaries, anchor.DefaultPeriod))
	a.disk.SetHook(func(disk.Op, string) error { return a.fuse.burn() })
	w.tickAnchor(authority)
	w.readAnchorEverywhere()
}

func (w *world) stopAnchor() {
	if a := &w.anchor; a.authority != nil {
		w.note("anchor stop")
		a.authority, a.fuse, a.disk = nil, nil, a.disk.Crash(w.dice.Rand)
	}
}

func (w *world) tickAnchor(current *authority.Authority) {
	if w.anchor.authority != current {
		return
	}
	var next chain.Time
	err := w.callAnchor(func(a *authority.Authority) (err error) {
		next, err = a.Direct().Tick(w.now)
		return err
	})
	if !errors.Is(err, errAnchorUnreachable) {
		w.must(err)
		// An epoch that waits for a notice ends with that, and the next may then be due sooner.
		w.at(min(next, w.now.Add(w.plan.epoch)), func() { w.tickAnchor(current) })
	}
}

// callAnchor makes one call, and shows what it added to the model and to the nodes.
func (w *world) callAnchor(call func(*authority.Authority) error) error {
	a := &w.anchor
	if a.authority == nil {
		return errAnchorUnreachable
	}
	err := call(a.authority)
	if err == nil {
		err = a.authority.Direct().Confirm(w.now, false)
	}
	if a.fuse != nil && a.fuse.blown {
		// It restarts at once, so that no registration turns up after the fault budget was judged without it.
		w.note("anchor crashed between two writes")
		w.stopAnchor()
		w.startAnchor()
		return errAnchorUnreachable
	}
	if pending := newestNotice(a.authority); w.model.readLog(a.authority.Log()) || pending != a.announced {
		a.announced = pending
		w.readAnchorEverywhere()
	}
	return err
}

func (w *world) prove(run []chain.Certificate, custodians ...anchor.Custodian) error {
	if w.anchor.holds > 0 {
		return errProofHeld
	}
	if w.group != nil {
		(&anchorClient{g: w.group}).prove(run, custodians, func(error) {})
		return nil
	}
	for i := range run {
		w.model.sawHeader(run[i].Header)
	}
	err := w.callAnchor(func(a *authority.Authority) error {
		proof, err := a.Proofs.Checker().Check(run, custodians...)
		if err == nil {
			err = a.Direct().Take(w.now, proof)
		}
		return err
	})
	if err != nil {
		w.note("proof refused", err)
	}
	return err
}

// Request implements replica.Env.
func (p *process) Request(r anchor.Request) {
	if p.doomed() {
		return
	}
	w := p.w
	if r.Need == anchor.NeedSupply && w.model.closing.unsettling {
		return
	}
	checked, err := authority.CheckRequest(w.chainID, w.verifier(), r)
	w.must(err)
	if p.reader != nil {
		if !p.cutFromAnchor {
			p.reader.request(checked)
		}
		return
	}
	w.after(w.delay(), func() {
		if !p.cutFromAnchor && (r.Need != anchor.NeedFork || !w.anchor.renewsNothing) {
			_ = w.callAnchor(func(a *authority.Authority) error { return a.Direct().Consider(w.now, checked) }) // the node asks again
		}
	})
}

// holdProofs loses all proofs, and returns the call that ends that.
func (w *world) holdProofs() (release func()) {
	w.anchor.holds++
	return func() { w.anchor.holds-- }
}

func (w *world) readAnchorEverywhere() {
	for _, n := range w.nodes {
		if n.running() {
			w.readAnchor(n.process)
		}
	}
}

// followNeedOfAnchor has a process read the anchor only while its replica needs that.
func (p *process) followNeedOfAnchor() {
	spared := p.sparesAnchor
	p.sparesAnchor = !p.replica.Poll.Needed()
	if spared && !p.sparesAnchor {
		p.w.readAnchor(p)
	}
}

func (p *process) pollsLoneAnchor() bool {
	w := p.w
	return w.group == nil && cmp.Or(p.staleAnchor, w.anchor.authority) != nil && !p.cutFromAnchor && !p.sparesAnchor && !w.adversary.ignoresDeadline(p)
}

// readAnchor shows a process the log as it is now, after the node's lag.
func (w *world) readAnchor(p *process) {
	authority := cmp.Or(p.staleAnchor, w.anchor.authority)
	if !p.pollsLoneAnchor() {
		return
	}
	w.anchor.reads++
	length, summary, pending := authority.Log().Len(), authority.Summary(), newestNotice(authority)
	var head *anchor.Head
	if !p.hasHead {
		fresh := authority.Head(p.challenge)
		head, p.hasHead = &fresh, true
	}
	answersPoll := p.learnsLag && !p.polling && length > p.replica.Anchor().Len()
	p.polling = p.polling || answersPoll
	p.later(p.lag+w.delay(), func() {
		p.input(func() {
			if answersPoll {
				p.polling = false
			}
			if answersPoll && length <= p.replica.Anchor().Len() {
				w.must(p.replica.Poll.TakeEntries(&remote.Page{Entries: w.model.log[length-1 : length]}))
			}
			w.showLog(p, authority, length, summary)
			if pending != nil {
				w.saveNotice(p, &pending.Notice)
			}
			if head != nil && head.Challenge == p.challenge { // a takeover calls off the old challenge
				w.must(p.replica.Poll.Freshness.Head(*head))
				// A node asks again every few seconds, which matters if this head is older than its summary.
				p.hasHead = head.Len >= p.replica.Anchor().First()
			}
		})
	})
}

// showLog gives a process the first length entries. Behind a summary it reads page by page, and may skip after any.
func (w *world) showLog(p *process, from *authority.Authority, length uint64, summary *anchor.Summary) {
	const page = 4
	if p.empty && p.replica.Anchor().First() > 0 {
		w.note("started from a relayed summary", p)
	}
	p.empty = false
	for log := p.replica.Anchor(); ; {
		until, known := length, log.Len()
		if summary != nil && summary.Len() > p.replica.Poll.Feed.Summarized() {
			bridge := summary.BridgeFrom(anchor.Prefix{Len: known, Hash: log.Hash()}, w.chainID, w.anchor.key)
			w.must(p.replica.Poll.TakeSummary(&remote.Page{Summary: summary, Bridge: bridge}))
			if log.Len() > known {
				w.note("skipped to a summary", p)
				p.skippedTo = log.FirstFork()
			} else if known < summary.Len() {
				until = min(known+page, length)
			}
		}
		switch known = log.Len(); {
		case known >= length:
			return
		case known >= from.Log().First():
			w.must(p.replica.Poll.TakeEntries(&remote.Page{Entries: from.Log().Entries(known, int(until-known))}))
		default:
			w.must(p.replica.Poll.TakeEntries(&remote.Page{Entries: w.model.log[known:until]}))
		}
	}
}
