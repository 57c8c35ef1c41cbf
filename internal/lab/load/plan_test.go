package load

import (
	"math"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func TestRateCountsOnlyValidPayments(t *testing.T) {
	plan := Plan{Wallets: 10, Parts: 2, Phases: []Phase{{Rate: 20_000, For: time.Second}, {Rate: 3000, For: 10 * time.Second}}}
	var valid [2]int
	var last time.Duration
	for i := range plan.Len() {
		due, phase := plan.Due(i)
		if due < last || due >= 11*time.Second || (due < time.Second) != (phase == 0) {
			t.Fatalf("payment %d of phase %d is due at %s, after one due at %s", i, phase, due, last)
		}
		last = due
		if !plan.Overdraft(i) {
			valid[phase]++
		}
	}
	for phase, want := range []int{10_000, 15_000} {
		if math.Abs(float64(valid[phase]-want)) > 2 {
			t.Errorf("phase %d has %d valid payments in one of two parts, want %d", phase, valid[phase], want)
		}
	}
}

func TestOrdersAreUnevenDisjointAndLeaveNoGaps(t *testing.T) {
	const parts = 3
	bySender, total, swapped := map[uint32]int{}, 0, 0
	for part := range parts {
		plan := Plan{Seed: 7, Wallets: 100_000, Part: part, Parts: parts, Whale: true, Phases: []Phase{{Rate: 60_011, For: time.Second}}}
		s, nonces := newShopper(&plan), map[order]bool{}
		for i := range plan.Len() {
			o := s.next(i)
			if int(o.sender)%parts != part || int(o.sender) >= plan.Wallets || nonces[o] {
				t.Fatalf("part %d made %+v, which is another's or a repeat", part, o)
			}
			if o.nonce > 0 && !nonces[order{o.sender, o.nonce - 1}] {
				swapped++
			}
			nonces[o] = true
			bySender[o.sender]++
			total++
		}
		for o := range nonces {
			if int(o.nonce) >= bySender[o.sender] {
				t.Fatalf("%+v waits behind a gap", o)
			}
		}
	}
	if whale := float64(bySender[33_334/2*parts]) / float64(total); whale < 0.09 || whale > 0.11 {
		t.Errorf("the whale sent %.3f of all payments, want a tenth", whale)
	}
	if bySender[0] < 100*total/100_000 || swapped < total/100 {
		t.Errorf("the busiest sent %d and %d nonces were out of order, of %d", bySender[0], swapped, total)
	}
}

func TestAPaymentIsMadeAgainFromItsNumber(t *testing.T) {
	record := &Record{Plan: Plan{Seed: 1, Family: "test", Wallets: 1 << 13, Parts: 2, Phases: []Phase{{Rate: 10}}}, Start: time.Now()}
	sign := func(number uint32) signed { return newPurse(record).sign([]uint32{number}, []order{{5000, 9}})[0] }
	first, again, respend := sign(3), sign(3), sign(3|Respent)
	if first != again || !(keys.Verifier{}).Verify(first.payment.Claim(record.ChainID)) {
		t.Fatal("the payment differs the second time, or is badly signed")
	}
	if respend.id == first.id || respend.payment.From != first.payment.From || respend.payment.Nonce != 9 {
		t.Fatal("a respend must be another payment with the same sender and nonce")
	}
	if number, own := record.Number(respend.payment.Reference); !own || number != 3|Respent || !FromLoad(respend.payment.Reference) {
		t.Fatalf("its reference gives number %d, own %t", number, own)
	}
	record.Plan.Part++
	if _, own := record.Number(first.payment.Reference); own {
		t.Fatal("another part claims the payment")
	}
}

func TestBadPlansAreRefused(t *testing.T) {
	for cause, plan := range map[string]Plan{
		"no part 4 of 3":    {Wallets: 9, Part: 3, Parts: 3, Phases: []Phase{{Rate: 1}}},
		"wallets must":      {Phases: []Phase{{Rate: 1}}},
		"no phases":         {Wallets: 9},
		"rate must":         {Wallets: 9, Phases: []Phase{{Rate: -1}}},
		"positive duration": {Wallets: 9, Phases: []Phase{{Rate: 1}, {Rate: 1}}},
		"the most is":       {Wallets: 9, Phases: []Phase{{Rate: MaxRate, For: time.Hour}}},
	} {
		if err := plan.Validate(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error with %q, got %v", cause, err)
		}
	}
	if phase, err := ParsePhase(" 3000 : 1M : Warmup : New=2.5%"); err != nil || phase != (Phase{3000, time.Minute, true, 2.5}) {
		t.Errorf("got %+v, %v", phase, err)
	}
	for _, text := range []string{"", "fast", "1:soon", "1:1s:cold", "1:1s:warmup:x"} {
		if _, err := ParsePhase(text); err == nil {
			t.Errorf("%q passed for a phase", text)
		}
	}
}

func TestReshuffleJoinsLeavesAndRestakes(t *testing.T) {
	members := Flood(1, 5)
	for i := range 4 {
		members[i].Stake = 100
	}
	members[4].Stake = 0
	got := Reshuffle(members)
	want := []Member{{Key: members[4].Key, Stake: 100}, {Key: members[3].Key}, {Key: members[0].Key, Stake: 110}}
	if len(got) != 3 || [3]Member(got) != [3]Member(want) {
		t.Errorf("got %v, want %v", got, want)
	}
	seen := map[time.Duration]bool{}
	for _, lag := range Lags(1, members, 4*time.Second) {
		seen[lag] = true
	}
	if len(seen) != 5 || !seen[0] || !seen[4*time.Second] {
		t.Errorf("the lags %v do not span 0 to 4 s", seen)
	}
}

func BenchmarkSign(b *testing.B) {
	const volley = 256
	p := newPurse(&Record{Plan: Plan{Wallets: 4_000_000, Phases: []Phase{{Rate: 30_000}}}})
	s, numbers, orders := newShopper(&p.record.Plan), make([]uint32, volley), make([]order, volley)
	for i := 0; b.Loop(); {
		for k := range volley {
			numbers[k], orders[k] = uint32(i), s.next(i)
			i++
		}
		p.sign(numbers, orders)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*volley), "ns/payment")
}

func TestALoadWithOrdersMixesEveryKind(t *testing.T) {
	record := &Record{Start: time.Now(), Plan: Plan{Family: "test", Wallets: 2000, Orders: 40, Phases: []Phase{{Rate: 5000, For: time.Second}}}}
	shopper, purse := newShopper(&record.Plan), newPurse(record)
	kinds, byOrder, keys := map[chain.PaymentKind]int{}, map[chain.Key]bool{}, map[chain.OrderKey]bool{}
	for i := range 5000 {
		o := shopper.next(i)
		both := purse.sign([]uint32{uint32(i), uint32(i) | Respent}, []order{o, o})
		p, respend := &both[0].payment, &both[1].payment
		kinds[p.Kind()]++
		was, met := byOrder[p.From]
		if byOrder[p.From] = p.Kind().NamesOrder(); p.CheckForm() != nil || (met && was != byOrder[p.From]) {
			t.Fatalf("payment %d is malformed, or its sender pays both ways", i)
		}
		if byOrder[p.From] && (keys[p.OrderKey()] || respend.OrderKey() != p.OrderKey() || both[0].id == both[1].id) {
			t.Fatalf("payment %d shares its order with another than its respend", i)
		}
		keys[p.OrderKey()] = byOrder[p.From]
	}
	if orders := kinds[chain.KindOrder]; orders < 1600 || orders > 2400 || kinds[chain.KindVoid] == 0 || kinds[chain.KindStop] == 0 {
		t.Errorf("the kinds are %v", kinds)
	}
}
