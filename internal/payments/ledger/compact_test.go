package ledger

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestPaymentsAndBodiesSurviveTheCompactForm(t *testing.T) {
	m, rng := ledgertest.NewModel(300, 1000, 1), rand.New(rand.NewPCG(1, 2))
	packer := open(t, m).Packer()
	largest := chain.Payment{From: chain.Key{1}, To: chain.Key{2}, Amount: math.MaxUint64, Nonce: math.MaxUint64, Expires: 1 << 63, Reference: math.MaxUint64}
	if packed, _ := packer.Pack(nil, []chain.Payment{largest}, 0); len(packed) != 1+MaxCompactBytes {
		t.Fatalf("the largest payment takes %d bytes", len(packed)-1)
	}
	for _, count := range []int{0, 1, 63, 64, 65, 500, 2*stretchPayments + 1} {
		for _, known := range []int{0, 150, math.MaxInt32} {
			payments, batch := append(m.Traffic(rng, count, now), largest)[min(count, 1):][:count], &chain.Batch{}
			for i := range payments {
				payments[i].Signature[i%64] = byte(i)
				batch.Body = chain.AppendEntry(batch.Body, &payments[i], chain.Result(rng.IntN(3)))
			}
			packed, places := packer.Pack([]byte("ab"), payments, known)
			if got, gotPlaces, err := packer.Unpack(chain.Hash{}, packed[2:], count); err != nil || !slices.Equal(got, payments) || !slices.Equal(gotPlaces, places) {
				t.Fatalf("%d payments with %d accounts known differ: %v", count, known, err)
			}
			if body, err := packer.UnpackBody(packer.PackBody(nil, batch, known), count); err != nil || !bytes.Equal(body, batch.Body) {
				t.Fatalf("a body of %d with %d accounts known differs: %v", count, known, err)
			}
		}
	}
}

func TestPackedPaymentsOfTheWrongLengthAreRefused(t *testing.T) {
	m := ledgertest.NewModel(300, 1000, 1)
	packer := open(t, m).Packer()
	packed, _ := packer.Pack(nil, m.Traffic(rand.New(rand.NewPCG(1, 2)), 70, now), 200)
	for end := range packed {
		if _, _, err := packer.Unpack(chain.Hash{}, packed[:end], 70); err == nil {
			t.Fatalf("read %d bytes of %d", end, len(packed))
		}
	}
	if _, _, err := packer.Unpack(chain.Hash{}, append(packed, 0), 70); err == nil {
		t.Fatal("read a byte too many")
	}
	if _, _, err := packer.Unpack(chain.Hash{}, packed, 69); err == nil {
		t.Fatal("read a payment too many")
	}
}

func FuzzUnpack(f *testing.F) {
	m := ledgertest.NewModel(300, 1000, 1)
	packer := open(f, m).Packer()
	seed, _ := packer.Pack(nil, m.Traffic(rand.New(rand.NewPCG(1, 2)), 3, now), 200)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, packed []byte) {
		if body, err := packer.UnpackBody(packed, 100); err == nil {
			if again, err := packer.UnpackBody(packer.PackBody(nil, &chain.Batch{Body: body}, 300), 100); err != nil || !bytes.Equal(again, body) {
				t.Fatalf("what was read does not survive packing: %v", err)
			}
		}
	})
}

func TestPlacesLeadToTheSendersOwnAccounts(t *testing.T) {
	m := ledgertest.NewModel(300, 1000, 1)
	trunk := open(t, m)
	payments := m.Traffic(rand.New(rand.NewPCG(1, 2)), 400, now)
	payments[7].From = chain.Key{7}
	_, places := trunk.Packer().Pack(nil, payments, 200)
	branch := trunk.Branch()
	for i := range payments[:50] {
		e := branch.Begin(now)
		e.Run(branch, payments[i:i+1], nil, func(int, chain.Result, string) bool { return true })
		branch.Apply(chain.BatchRef{Seq: uint64(i + 1)}, e.End(0), nil)
	}
	for i, got := range branch.Senders(len(payments), func(i int) (*chain.Key, Places) { return &payments[i].From, places[i] }) {
		want, exists, _ := branch.Account(payments[i].From)
		if !exists {
			want.Nonce = NoAccount
		}
		if got != want {
			t.Fatalf("payment %d: got %+v, want %+v", i, got, want)
		}
	}
}
