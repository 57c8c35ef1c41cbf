package ledger

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

var carriedPayer = txtest.Payer{Signer: keys.TestWallet("carried", 0)}

func handleOf(transfers int) chain.Payment {
	return carriedPayer.Pay("x", now.Seconds(), slices.Repeat([]tx.Transfer{{To: chain.Key{1}, Amount: 1}}, transfers)...).Handle()
}

// mixedRun has transactions at both ends, and on both sides of a window's edge.
func mixedRun(m *ledgertest.Model, count int) []chain.Payment {
	payments := m.Traffic(rand.New(rand.NewPCG(1, 2)), count, now)
	for i := range payments {
		if at := i % (window / 2); at == 0 || at == window/2-1 || i == count-1 {
			payments[i] = handleOf(1 + i%3)
		}
	}
	return payments
}

func samePayments(a, b []chain.Payment) bool {
	return slices.EqualFunc(a, b, func(p, q chain.Payment) bool {
		return p.ID(chain.Hash{}) == q.ID(chain.Hash{}) && bytes.Equal(p.Append(nil), q.Append(nil))
	})
}

func TestTransactionsSurviveTheCompactForm(t *testing.T) {
	m := ledgertest.NewModel(300, 1000, 1)
	packer := open(t, m).Packer()
	for _, count := range []int{1, 2, window / 2, window/2 + 1, 200} {
		payments := mixedRun(m, count)
		room := chain.RoomOf(payments)
		packed, _ := packer.Pack(nil, payments, 150)
		if got, _, err := packer.Unpack(chain.Hash{}, packed, room); err != nil || !samePayments(got, payments) || PackedCount(packed) != room {
			t.Fatalf("a run of %d differs, or counts as %d and not %d: %v", count, PackedCount(packed), room, err)
		}
		if _, _, err := packer.Unpack(chain.Hash{}, packed, room-1); err == nil {
			t.Errorf("a run of %d passed a limit", count)
		}
		// A short form names no chain, so like a plain payment it fails on another by its signature.
		if foreign, _, err := packer.Unpack(chain.Hash{1}, packed, room); err == nil {
			for i := range foreign {
				if foreign[i].Attached != nil && (tx.Of(&foreign[i]).Verify(keys.Verifier{}) == nil || tx.Of(&payments[i]).Verify(keys.Verifier{}) != nil) {
					t.Error("a transaction is sound on another chain, or not on its own")
				}
			}
		}
		if PackedAlone(packed) != (count == 1) {
			t.Errorf("a run of %d is alone: %t", count, count != 1)
		}
	}
}

func TestAShortTransactionGoesByItsAccountsPlaces(t *testing.T) {
	payee := chain.Key{1}
	s := must.Get(Open(Wallets([]Wallet{{carriedPayer.Signer.Public(), 9}, {payee, 0}}), chain.LedgerRules{FeeAccount: payee}, chain.BatchRef{}))
	sent := []chain.Payment{handleOf(1)}
	packed, places := s.Packer().Pack(nil, sent, 2)
	got, gotPlaces, err := s.Packer().Unpack(chain.Hash{}, packed, 3)
	if err != nil || !samePayments(got, sent) || !slices.Equal(gotPlaces, places) || places[0] != (Places{1, 2}) || len(packed) > 125 {
		t.Errorf("%d bytes gave the places %v for %v, and %v", len(packed), gotPlaces, places, err)
	}
	smaller := must.Get(Open(Wallets([]Wallet{{payee, 0}}), chain.LedgerRules{FeeAccount: payee}, chain.BatchRef{}))
	if _, _, err := smaller.Packer().Unpack(chain.Hash{}, packed, 3); !errors.Is(err, ErrUnknownAccount) {
		t.Errorf("a reader that lacks an account gave %v", err)
	}
}

func TestARunCannotHideItsTransactionsRoom(t *testing.T) {
	m := ledgertest.NewModel(300, 1000, 1)
	packer := open(t, m).Packer()
	packed, _ := packer.Pack(nil, append(mixedRun(m, 3), handleOf(50)), 150)
	for claimed := range byte(128) {
		if _, _, err := packer.Unpack(chain.Hash{}, append([]byte{claimed}, packed[1:]...), 1000); (err == nil) != (claimed == packed[0]) {
			t.Errorf("a room of %d, claimed as %d, gave %v", packed[0], claimed, err)
		}
	}
	for end := range packed {
		if _, _, err := packer.Unpack(chain.Hash{}, packed[:end], 1000); err == nil {
			t.Fatalf("read %d bytes of %d", end, len(packed))
		}
	}
}

func FuzzReadCarried(f *testing.F) {
	m := ledgertest.NewModel(300, 1000, 1)
	packer := open(f, m).Packer()
	packed, _ := packer.Pack(nil, mixedRun(m, 3), 200)
	f.Add(packed)
	f.Add(listOf(mixedRun(m, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if run, _, err := packer.Unpack(chain.Hash{}, data, 100); err == nil && chain.RoomOf(run) > PackedCount(data) {
			t.Fatalf("a run that counts as %d takes %d", PackedCount(data), chain.RoomOf(run))
		}
		for piece := range chain.ListPieces(data, 2) {
			if lot := ReadList(chain.Hash{}, piece); !samePayments(ReadList(chain.Hash{}, listOf(lot.Payments)).Payments, lot.Payments) {
				t.Fatal("what was read does not survive a list")
			}
		}
	})
}

func listOf(payments []chain.Payment) (list []byte) {
	for i := range payments {
		list = payments[i].Append(list)
	}
	return list
}

func TestAListLosesOnlyItsMalformedTransaction(t *testing.T) {
	payments := append(mixedRun(ledgertest.NewModel(300, 1000, 1), 5), handleOf(100))
	list := listOf(payments)
	for _, cells := range []int{1, 3, 5, 1000} {
		var got []chain.Payment
		for piece := range chain.ListPieces(list, cells) {
			got = append(got, ReadList(chain.Hash{}, piece).Payments...)
		}
		if !samePayments(got, payments) {
			t.Errorf("pieces of %d cells gave %d payments, or others", cells, len(got))
		}
	}
	_, first := chain.FirstListed(list)
	first[0]++
	if !samePayments(ReadList(chain.Hash{}, list).Payments, payments[1:]) {
		t.Error("more or less than the first was left out")
	}
}

// sharedHandle needs two keys and a passkey, of which the one at an index signs something else.
func sharedHandle(forger int) chain.Payment {
	phone := must.Get(ecdsa.GenerateKey(elliptic.P256(), nil))
	passkey, signers := must.Get(tx.Passkey(&phone.PublicKey)), []chain.Signer{keys.TestWallet("carried", 1), keys.TestWallet("carried", 2)}
	holders := must.Get(tx.NewKeyholders(3, passkey, tx.OneKey(signers[0].Public()).Keys[0], tx.OneKey(signers[1].Public()).Keys[0]))
	e := carriedPayer.Envelope("shared", now.Seconds())
	e.Payer = tx.Authority{Account: holders.Address(), Keyholders: holders}
	d := must.Get(tx.NewDraft(e, tx.Step{Cancel: true}))
	hashes := []chain.Hash{d.Hash(), d.Hash(), d.Hash(), {}}
	hashes[forger][0]++
	for i, signer := range signers {
		must.Do(d.Add(tx.Signature{By: tx.OneKey(signer.Public()).Keys[0], Value: signer.Sign(hashes[i])}))
	}
	s := tx.Signature{By: passkey, AuthenticatorData: append(make([]byte, 32), 0x05, 0, 0, 0, 1)}
	s.ClientDataJSON = []byte(`{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(hashes[2][:]) + `","origin":"https://wallet.example"}`)
	client := sha256.Sum256(s.ClientDataJSON)
	signed := sha256.Sum256(slices.Concat(s.AuthenticatorData, client[:]))
	first, second, err := ecdsa.Sign(nil, phone, signed[:])
	must.Do(err)
	first.FillBytes(s.Value[:32])
	second.FillBytes(s.Value[32:])
	must.Do(d.Add(s))
	return must.Get(d.Step(0)).Handle()
}

func TestEverySignatureOfATransactionIsChecked(t *testing.T) {
	const nobody = 3
	lot := NewLot(chain.Hash{}, []chain.Payment{sharedHandle(nobody), sharedHandle(0), handleOf(2), sharedHandle(1), sharedHandle(2)}, nil)
	batch, leads := &chain.Batch{}, []int{}
	for i := range lot.Payments {
		leads = append(leads, len(batch.Body)/chain.EntrySize)
		batch.Body, batch.Attached = tx.Of(&lot.Payments[i]).AppendBody(batch.Body, tx.Effect{Count: 2}), chain.Attach(batch.Attached, lot.Payments[i].Attached.Bytes)
	}
	var all Signatures
	all.AddLot(lot)
	must.Pass(t, all.AddBatch(chain.Hash{}, batch))
	want := []Forgery{{0, 1}, {0, 3}, {0, 4}, {1, leads[1]}, {1, leads[3]}, {1, leads[4]}}
	for _, most := range []int{1, 3, 1000} {
		var got []Forgery
		for rest := all; rest.Len() > 0; {
			var first Signatures
			first, rest = rest.Cut(most)
			got = append(got, first.Forged(keys.Verifier{})...)
		}
		if len(got) != len(want) || slices.ContainsFunc(want, func(f Forgery) bool { return !slices.Contains(got, f) }) {
			t.Errorf("in pieces of %d it found %v", most, got)
		}
	}
}

func TestAListThatIsCutShortAnywhereIsRead(t *testing.T) {
	list := listOf([]chain.Payment{handleOf(1), handleOf(2)})
	for end := range list {
		for _, cells := range []int{1, 100} {
			handles := 0
			for piece := range chain.ListPieces(list[:end:end], cells) {
				lot := ReadList(chain.Hash{}, piece)
				handles += lot.Only(func(i int) bool { return lot.Payments[i].Attached != nil }).Len()
			}
			if first, _ := chain.FirstListed(list); handles != min(end/first, 1) {
				t.Fatalf("%d bytes gave %d transactions", end, handles)
			}
		}
	}
}
