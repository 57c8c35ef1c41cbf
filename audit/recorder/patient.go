package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

const patientWallets = 6

// patient is a wallet that takes a node at its word. It posts a payment again only if the node refused it,
// gave it up, lost it or is out of reach. The rest of the load resends unasked, which would hide a lost payment.
type patient struct {
	*Recorder
	random *rand.Rand
	secret spec.Secret
	next   uint64
}

func (r *Recorder) startPatients(ctx, after context.Context, p *payer) {
	end := len(r.wallets) - 1 - ballastWallets
	for i, wallet := range r.wallets[end-patientWallets : end] {
		r.mu.Lock()
		r.till.patients[wallet.Key()] = true
		r.mu.Unlock()
		w := &patient{Recorder: r, random: r.Random(200 + uint64(i)), secret: wallet, next: p.next[wallet.Key()]}
		r.every(ctx, 200*time.Millisecond, func() { w.pay(after) })
	}
}

func (w *patient) pay(ctx context.Context) {
	switch w.random.IntN(4) {
	case 0:
		w.seeThrough(ctx, w.sign(w.next, w.Net.Balance*maxWallets))
	case 1:
		newer := w.cancel(ctx)
		w.seeThrough(ctx, w.sign(w.next, 1))
		w.keepVigil(ctx, newer)
		w.seeThrough(ctx, newer.payment)
		w.next++
	default:
		w.seeThrough(ctx, w.sign(w.next, 1))
	}
	w.next++
}

func (w *patient) sign(nonce, amount uint64) spec.Payment {
	p := spec.Payment{
		From: w.secret.Key(), To: w.wallets[0].Key(), Amount: amount, Nonce: nonce,
		Reference: w.random.Uint64(), Expires: uint64(time.Now().Unix()) + longLife,
	}
	p.Signature = w.secret.Sign(p.Digest(w.Chain))
	return p
}

// offered is a payment, and the call in which a node took it, if one did.
type offered struct {
	payment spec.Payment
	call    record.Call
	taken   bool
}

func (w *patient) offer(ctx context.Context, node int, p spec.Payment) offered {
	w.noteSent(p, node, false)
	answers := w.post(ctx, node, []spec.Payment{p}, false)
	if answers == nil {
		return offered{payment: p}
	}
	w.heed(p, answers[0])
	return offered{p, answers[0].Call, answers[0].Status == spec.Pending}
}

// cancel posts two rivals for the nonce after the next, and gives the newer time to travel.
func (w *patient) cancel(ctx context.Context) offered {
	node := w.anyNode(w.random)
	older := w.offer(ctx, node, w.sign(w.next+1, 1))
	Sleep(ctx, time.Duration(w.random.IntN(1500))*time.Millisecond)
	newer := w.offer(ctx, node, w.sign(w.next+1, 1))
	if older.taken && newer.taken {
		call := record.Call{Node: node, Asked: older.call.Asked, Answered: newer.call.Answered}
		add(w.Recorder, &w.record.Cancels, record.Cancel{Call: call, Older: older.payment.Digest(w.Chain), Newer: newer.payment.Digest(w.Chain)})
	}
	Sleep(ctx, time.Second)
	return newer
}

// seeThrough returns once a block has used the payment's nonce.
func (w *patient) seeThrough(ctx context.Context, p spec.Payment) {
	for ctx.Err() == nil && !w.placed(p) {
		w.keepVigil(ctx, w.offer(ctx, w.anyNode(w.random), p))
		Sleep(ctx, 200*time.Millisecond)
	}
}

// heed takes a node's word that the nonce has been in a block, since the event for that may have been missed.
func (w *patient) heed(p spec.Payment, answer record.Receipt) {
	if answer.Code == "nonce_used" || answer.Status != "" && answer.Status != spec.Pending {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.till.place(p)
	}
}

func (w *patient) placed(p spec.Payment) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.till.placed[slot{p.From, p.Nonce}]
}

// keepVigil asks after a payment for as long as the node that took it calls it pending, and has not given it up.
func (w *patient) keepVigil(ctx context.Context, o offered) {
	if !o.taken {
		return
	}
	vigil := record.Vigil{Call: record.Call{Node: o.call.Node, Asked: o.call.Answered, Answered: o.call.Answered}, ID: o.payment.Digest(w.Chain)}
	for ctx.Err() == nil && !w.placed(o.payment) {
		answer, err := w.askReceipt(ctx, vigil.Node, vigil.ID, "")
		if codeOf(err) == "not_found" {
			vigil.Forgotten = answer.Answered
		}
		if err != nil || answer.Status != spec.Pending || answer.Reason == spec.GivenUp {
			break
		}
		vigil.Answered = answer.Asked
		Sleep(ctx, 250*time.Millisecond)
	}
	add(w.Recorder, &w.record.Vigils, vigil)
}
