package test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
)

var timings = flag.Bool("timings", false, "time each of the client's calls in Chromium")

func (p tab) time(name, expression string) {
	p.t.Logf("%-42s %s", name, p.get(`(async () => {
		const ms = [];
		for (let i = 0; i < 11; i++) {
			const began = performance.now();
			await (`+expression+`);
			ms.push(performance.now() - began);
		}
		ms.sort((a, b) => a - b);
		return ms[5].toFixed(1) + " ms (" + ms[0].toFixed(1) + " to " + ms[10].toFixed(1) + ")";
	})()`))
}

func TestTimings(t *testing.T) {
	if !*timings {
		t.Skip("needs -timings")
	}
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	p := site.connect(t, net, 0, net.URLs[:3]...)
	p.time("pay, committed", `wallet.pay({key: kestrel.newSeed(), to: bob, amount: 5n}, "committed")`)
	p.time("pay a dated order, committed", `wallet.pay({key: kestrel.newSeed(), placed: new Date(), to: bob, amount: 5n}, "committed")`)
	p.time("pay, final", `wallet.pay({key: wallet.newId(), to: bob, amount: 5n}, "final").then((o) => window.done = o)`)
	for _, call := range []string{
		`client.receipt(done.id)`, `client.wait(done.id, "final")`, `client.balance(bob)`, `client.account(bob)`,
		`(async () => { for await (const e of client.events(bob)) break })()`,
		`wallet.outcome(done.key)`, `client.history(bob, {limit: 10})`,
	} {
		p.time(call, call)
	}
	t.Logf("pay 100 at once, final: %s ms", p.get(`(async (began) => {
		await Promise.all(Array.from({length: 100}, () => wallet.pay({key: kestrel.newSeed(), to: bob, amount: 5n}, "final")));
		return Math.round(performance.now() - began);
	})(performance.now())`))
	p.time("pay again, once paid", `wallet.pay({key: done.key, to: bob, amount: 5n}, "final")`)

	for _, validators := range []int{4, 150, 1000} {
		s := newStory(validators)
		paid := s.anchored(0)
		p.MustEval(`(file) => { window.file = file }`, fileOf(s.Genesis))
		p.time(fmt.Sprintf("parseGenesis, %d validators", validators), `kestrel.parseGenesis(file)`)
		proofs := map[string]receiptproof.Proof{"committed": s.certified(paid, 2*validators/3+1, asIs), "final": paid}
		for name, proof := range proofs {
			q := s.askProof(text(proof), proof.Payment.ID(s.ID), s.terms(asIs))
			p.MustEval(`(q) => { window.q = q }`, q)
			p.want(`answer(file, [q])`, q.want)
			p.time(fmt.Sprintf("the same and a %s proof", name), `answer(file, [q])`)
		}
	}
}
