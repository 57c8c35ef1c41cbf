package payrollmodel

// A design is the wallets' own, unless one of these weakens it.
type design struct {
	// unsealed signs rows straight from its plan. readsHead plans from the newest block, and noAmount leaves the amount out of a row's ID.
	unsealed, readsHead, noAmount bool
	// stopsFirst stops the old round before it seals the next.
	stopsFirst bool
	// trustsCommitted does not wait for a seal or a stop to be final.
	trustsCommitted bool
	// plansOnce does not look for other paid rows again, once the earlier rounds are stopped.
	plansOnce bool
	// staleCancel begins a cancel from any proof, and endsAtAnyStop ends one at a stop that only changed the sheet.
	staleCancel, endsAtAnyStop bool
	// dropsVoids forgets a row's void when the sheet changes.
	dropsVoids bool
}

// A job pays a sheet, or cancels a row, or else cancels the payroll.
type job struct {
	sheet sheet
	row   terms
	// old runs a wallet from before seals, and resumes pays cancelled rows.
	old, resumes bool
}

func (j job) pays() bool { return j.sheet != sheet{} }

type phase uint8

const (
	starting phase = iota
	sealing
	working
	succeeded
	refused
)

// A device is what one call remembers.
type device struct {
	phase phase
	round uint8
	rows  [2]attempt
}

// follow returns the attempt that has paid a row or else is open, and what ended last: pay, void, a cancel's stop, or 0.
func (d design) follow(l ledger, a attempt) (_ attempt, last kind) {
	for {
		switch p, found := l.at(a); {
		case found && p.kind == pay:
			return a, pay
		case found:
			a.try, last = a.try+1, void
		case l.stopped(a.round):
			if l.cancelled(a.round) || d.unsealed {
				last = stop
			} else if d.dropsVoids && last == void {
				last = 0
			}
			a.round, a.try = a.round+1, 0
		default:
			return a, last
		}
	}
}

// step takes one proof, and returns the device's next state and what it signs. readable says that some node still has a seal's payment.
func (d design) step(j job, dev device, l ledger, readable bool) (device, []payment) {
	switch {
	case !j.pays() && j.row == terms{}:
		return d.stopPayroll(dev, l)
	case !j.pays():
		return d.voidRow(j, dev, l)
	case dev.phase == starting:
		if dev = d.plan(j, l, readable); dev.phase == refused {
			return dev, nil
		}
	}
	if dev.phase == sealing {
		return d.seal(j, dev, l)
	}
	return d.payRows(j, dev, l)
}

func (d design) plan(j job, l ledger, readable bool) device {
	dev := device{phase: sealing, round: l.freeRound()}
	for i, t := range j.sheet.rows() {
		a := attempt{id: t}
		if d.noAmount {
			a.id.amount = 0
		}
		if i > 0 && dev.rows[0].id == a.id {
			a.twin = 1 - dev.rows[0].twin
		} else if _, last := d.follow(l, attempt{id: a.id, twin: 1}); last == pay { // of equal rows, one that has paid goes first
			a.twin = 1
		}
		var last kind
		if dev.rows[i], last = d.follow(l, a); (last == void || last == stop) && !j.resumes {
			return device{phase: refused}
		}
	}
	newest, _ := l.at(attempt{round: dev.round - 1})
	switch {
	case !within(l.paid(), j.sheet.rows()):
		return device{phase: refused}
	case d.unsealed || (within(j.sheet.rows(), l.paid()) && dev.round == l.openRound()):
		dev.phase, dev.round = working, l.openRound()
	case newest.sheet == j.sheet && readable && !l.stopped(newest.round):
		dev.round--
	case d.stopsFirst:
		for i := range j.sheet.rows() {
			if _, paid := l.at(dev.rows[i]); !paid { // it takes the stop for its own
				dev.rows[i].round = dev.round
			}
		}
	}
	return dev
}

func (d design) seal(j job, dev device, l ledger) (device, []payment) {
	won, sealed := l.at(attempt{round: dev.round})
	switch open := l.openRound(); {
	case l.cancelled(dev.round) || (sealed && won.sheet != j.sheet && !l.stopped(dev.round)):
		return device{phase: refused}, nil
	case l.stopped(dev.round):
		dev.round++
		return dev, nil
	case open < dev.round && (sealed || d.stopsFirst):
		return dev, []payment{stopOf(open)}
	case !sealed:
		return dev, []payment{{kind: seal, attempt: attempt{round: dev.round}, sheet: j.sheet}}
	}
	own := 0
	for i := range j.sheet.rows() {
		if _, last := d.follow(l, dev.rows[i]); last == pay {
			own++
		}
	}
	if own < len(l.paid()) && !d.plansOnce {
		return device{phase: refused}, nil
	}
	dev.phase = working
	return d.payRows(j, dev, l)
}

func (d design) payRows(j job, dev device, l ledger) (_ device, signed []payment) {
	end := succeeded
	for i, t := range j.sheet.rows() {
		switch a, last := d.follow(l, dev.rows[i]); {
		case last == pay:
		case last != 0:
			end = refused
		case a.round != dev.round:
			dev.phase = sealing
			return dev, nil
		default:
			signed = append(signed, payment{kind: pay, attempt: a, terms: t})
		}
	}
	if signed == nil {
		dev.phase = end
	}
	return dev, signed
}

func (d design) stopPayroll(dev device, l ledger) (device, []payment) {
	if dev.phase == starting {
		dev = device{phase: working, round: l.openRound()}
	}
	for ; l.stopped(dev.round); dev.round++ {
		if l.cancelled(dev.round) || d.endsAtAnyStop {
			return device{phase: succeeded}, nil
		}
	}
	return dev, []payment{stopOf(dev.round)}
}

func (d design) voidRow(j job, dev device, l ledger) (device, []payment) {
	if dev.phase == starting {
		dev.phase = working
		dev.rows[0], _ = d.follow(l, attempt{id: j.row})
	}
	switch a, last := d.follow(l, dev.rows[0]); {
	case last == pay:
		return device{phase: refused}, nil
	case last != 0 || (d.endsAtAnyStop && a != dev.rows[0]):
		return device{phase: succeeded}, nil
	default:
		return dev, []payment{{kind: void, attempt: a}}
	}
}
