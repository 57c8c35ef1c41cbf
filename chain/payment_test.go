package chain_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

var testChain = chain.Hash(bytes.Repeat([]byte{0x11}, 32))

func wantError(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("got error %v, want one that says %q", err, reason)
	}
}

func signedPayment(nonce uint64) chain.Payment {
	p := chain.Payment{To: keys.TestWallet(keys.DevnetFamily, 1).Public(), Amount: 2500, Nonce: nonce, Expires: 1800000000, Reference: 42}
	p.Sign(testChain, keys.TestWallet(keys.DevnetFamily, 0))
	return p
}

func TestThePublishedPaymentVector(t *testing.T) {
	p := signedPayment(0)
	for got, want := range map[string]string{
		p.From.String():          "8c8d0f7f171563af9c780b2533d0c16091d0019b54124fd28b4752c9dfd0324f",
		p.To.String():            "6d37264675c81bfb8876a744d4514ff69c52ae3248f177298e9ddda94c6e7466",
		p.ID(testChain).String(): "6827899371b4e59ad04fb75fca58af047bf8600c6130c6f5e5c310ccf75f4409",
		hex.EncodeToString(p.Signature[:]): "a65b809fee3ba530deaf6fdae51468bd7db79f00f30d058725f96ee1b6f1fdac" +
			"70e606bba2bb9a40199a65083d5696057172c1413d5556f668ebeb2b53182508",
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestEveryByteOfAPaymentIsSigned(t *testing.T) {
	var verifier keys.Verifier
	p := signedPayment(7)
	binary := p.Append(nil)
	if len(binary) != chain.PaymentSize || chain.DecodePayment(binary) != p {
		t.Fatalf("%x does not decode to %+v", binary, p)
	}
	if !verifier.Verify(p.Claim(testChain)) || verifier.Verify(p.Claim(chain.Hash{})) {
		t.Error("a payment must be valid on its own chain, and only there")
	}
	for i := range binary {
		changed := bytes.Clone(binary)
		changed[i] ^= 1
		if q := chain.DecodePayment(changed); verifier.Verify(q.Claim(testChain)) {
			t.Errorf("byte %d can be changed", i)
		}
	}
}

func TestAPaymentLastsThroughItsExpirySecond(t *testing.T) {
	p := chain.Payment{Expires: 100}
	for at, want := range map[chain.Time]bool{-1: false, 100_999: false, 101_000: true} {
		if p.ExpiredAt(at) != want {
			t.Errorf("expired at %d should be %v", at, want)
		}
	}
}

func threePayments() (body []byte) {
	for nonce := range uint64(3) {
		p := signedPayment(nonce)
		body = chain.AppendEntry(body, &p, chain.ResultOf(nonce != 1))
	}
	return body
}

func sealed(body []byte) *chain.Batch {
	return chain.NewBatch(testChain, chain.BatchRef{ID: chain.Hash{1}, Seq: 4}, 1000, body, chain.Hash{2})
}

func TestBatchRules(t *testing.T) {
	verify := func(b *chain.Batch) error { return b.Verify(testChain, keys.Verifier{}) }
	good := sealed(threePayments())
	if err := errors.Join(verify(good), verify(sealed(nil))); err != nil {
		t.Fatal(err)
	}
	if good.Header.Seq != 5 || good.Payment(2) != signedPayment(2) || good.Paid(1) || !good.Paid(2) {
		t.Errorf("batch %+v does not hold what was put in", good.Header)
	}
	if err := verify(&chain.Batch{Header: good.Header, Body: good.Body[1:]}); !errors.Is(err, chain.ErrWrongBody) {
		t.Errorf("got %v, want ErrWrongBody", err)
	}
	withByte := func(at int, value byte) *chain.Batch {
		body := threePayments()
		body[at] = value
		return sealed(body)
	}
	wantError(t, verify(sealed(append(threePayments(), 0))), "bytes for 3 payments")
	wantError(t, verify(withByte(chain.PaymentSize, 3)), "payment 0 has unknown result")
	wantError(t, verify(withByte(chain.EntrySize+64, 9)), "payment 1 has a bad signature")
	flipped := withByte(chain.PaymentSize, 0)
	flipped.Header.ReceiptsRoot = good.Header.ReceiptsRoot
	wantError(t, verify(flipped), "receipts root")
}

func FuzzBatchVerify(f *testing.F) {
	f.Add(threePayments(), uint32(3))
	f.Fuzz(func(t *testing.T, body []byte, count uint32) {
		b := sealed(body)
		b.Header.Count = count
		if b.Verify(testChain, keys.Verifier{}) != nil {
			return
		}
		var again []byte
		for i := range int(count) {
			p := b.Payment(i)
			again = chain.AppendEntry(again, &p, b.Result(i))
		}
		if !bytes.Equal(again, body) {
			t.Errorf("accepted %x, which is not the one encoding of its payments", body)
		}
	})
}
