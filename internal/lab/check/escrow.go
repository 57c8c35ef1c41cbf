package check

import (
	"encoding/json"
	"math/big"
	"strconv"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/lab/load"
)

// books are the escrow's, read afresh from the anchor's log by the rules in docs/escrow.md, and how far the model has followed them.
type books struct {
	logged []movement
	// confirmed counts those of them that a batch may make. The recorded log speaks only for the batches up to reach.
	confirmed, reach uint64

	// made counts the movements of the batches so far, of which seq is the last.
	made, seq uint64
	// unclaimed has each exit's withdrawals that no claim has taken, oldest first.
	unclaimed map[chain.Key][]withdrawal
}

type movement struct {
	chain.Movement
	at chain.Time
	// final is the newest batch that was anchored when it was logged.
	final uint64
}

type withdrawal struct{ seq, amount uint64 }

func readBooks(found *violations, entries []anchor.Entry) books {
	b := books{unclaimed: map[chain.Key][]withdrawal{}}
	var limit outflowLimit
	escrow, ids := new(big.Int), map[string]bool{}
	for _, e := range entries {
		step, err := e.EscrowStep()
		switch {
		case err != nil:
			found.add(Escrow, "entry %d is malformed: %v", e.Index, err)
		case e.Proof != nil:
			b.reach = e.Proof.Tip.Seq
		case e.IsRuleStep():
			limit.follow(e.Fact)
		case step != nil && step.Movement == nil:
			b.confirmed = max(b.confirmed, min(step.Confirmed, uint64(len(b.logged))))
		case step != nil:
			m, amount := movement{*step.Movement, e.Time, b.reach}, new(big.Int).SetUint64(step.Movement.Amount)
			if m.Kind == chain.MovementClaim {
				amount.Neg(amount)
			}
			switch {
			case !escrow.Add(escrow, amount).IsUint64() || (m.Kind == chain.MovementOpening) != (len(b.logged) == 0):
				found.add(Escrow, "the %s in entry %d is out of place, or leaves the escrow at %s", m.Kind, e.Index, escrow)
			case m.Kind == chain.MovementDeposit && ids[m.ID]:
				found.add(Escrow, "entry %d has the deposit %q again", e.Index, m.ID)
			case m.Kind == chain.MovementClaim && !limit.admits(m):
				found.add(Escrow, "the claim in entry %d passes the cap of %d an hour", e.Index, limit.most)
			}
			b.logged, ids[m.ID] = append(b.logged, m), true
		}
	}
	return b
}

// An outflowLimit is the cap in force, and the last hour's claims.
type outflowLimit struct {
	proposed    map[chain.Hash]*chain.RuleChange
	setBy, most uint64
	claims      []movement
}

func (l *outflowLimit) follow(fact *anchor.Fact) {
	var step anchor.RuleStep
	if json.Unmarshal(fact.Body, &step) != nil {
		return
	}
	if l.proposed == nil {
		l.proposed = map[chain.Hash]*chain.RuleChange{}
	}
	if fact.Kind == anchor.RulesProposed {
		l.proposed[step.ID] = step.Change
	} else if change := l.proposed[step.ID]; fact.Kind == anchor.RulesBegun && change != nil && change.Number > l.setBy {
		if most, err := strconv.ParseUint(change.Set["max_outflow"], 10, 64); err == nil {
			l.setBy, l.most = change.Number, most
		}
	}
}

func (l *outflowLimit) admits(claim movement) bool {
	for l.claims = append(l.claims, claim); claim.at.Sub(l.claims[0].at) >= time.Hour; {
		l.claims = l.claims[1:]
	}
	room := l.most
	for _, c := range l.claims {
		if c.Amount > room {
			return false
		}
		room -= c.Amount
	}
	return true
}

func (m *model) moveAll(batch *load.Contents) {
	b := &m.books
	m.charged = make([]uint64, len(batch.Payments))
	for i := range batch.Payments {
		entry := &batch.Payments[i]
		if known := b.made < b.confirmed; (!entry.Paid && entry.Payment.Kind() != chain.KindForced) || (known && entry.Payment.AsLogged() != b.logged[b.made].Entry(b.made)) || (!known && b.seq <= b.reach) {
			m.add(Escrow, "entry %d of batch %s is not the confirmed movement %d", i, batch.ID, b.made)
		}
		if kind := entry.Payment.Kind(); kind == chain.KindDeposit {
			payee, _ := m.open(entry.Payment.To, false)
			payee.Balance += entry.Payment.Amount
		} else if kind == chain.KindClaim {
			m.claim(entry)
		} else if kind == chain.KindForced {
			m.charged[i] = m.force(entry)
		}
		b.made++
	}
}

func (m *model) force(entry *api.Entry) (fee uint64) {
	p, result := &entry.Payment, chain.ResultOf(entry.Paid)
	if entry.Opened {
		result = chain.PaidOpening
	}
	fee, err := m.Force(world{model: m}, m.rules, p, result, entry.Time.Seconds(), true)
	if err != nil {
		m.add(Escrow, "the forced withdrawal that is movement %d is wrong: %v", m.books.made, err)
	} else if entry.Paid {
		m.feeAccount.Balance += fee
		m.books.unclaimed[p.To] = append(m.books.unclaimed[p.To], withdrawal{m.books.seq, p.Amount})
	}
	return fee
}

func (m *model) claim(entry *api.Entry) {
	b, p := &m.books, &entry.Payment
	exit, _ := m.open(p.From, false)
	exit.Balance -= p.Amount
	final := b.seq
	if b.made < b.confirmed {
		final = b.logged[b.made].final
	}
	left, waiting := p.Amount, b.unclaimed[p.From]
	for left > 0 && len(waiting) > 0 && waiting[0].seq <= final {
		taken := min(left, waiting[0].amount)
		if left, waiting[0].amount = left-taken, waiting[0].amount-taken; waiting[0].amount == 0 {
			waiting = waiting[1:]
		}
	}
	if b.unclaimed[p.From] = waiting; left > 0 {
		m.add(Escrow, "movement %d paid out %d more than final withdrawals had left in the exit %s", b.made, left, p.From)
	}
}
