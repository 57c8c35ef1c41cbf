package tx_test

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
	"harbor.example/kestrel/tx/txtest"
)

const since = 1_800_000_000

var (
	chainID         = tx.HashID("chain")
	ann, bob, carol = keys.FromSeed([32]byte{1}), keys.FromSeed([32]byte{2}), keys.FromSeed([32]byte{3})
	payer           = txtest.Payer{Chain: chainID, Signer: ann}
	toBob           = tx.Transfer{To: bob.Public(), Amount: 250, Reference: tx.ShortReference(7)}
	longOne         = tx.Transfer{To: carol.Public(), Amount: 1 << 60, Reference: tx.Reference(tx.HashID("invoice"))}
	phone           = must.Get(ecdsa.ParseRawPrivateKey(elliptic.P256(), bytes.Repeat([]byte{4}, 32)))
	passkey         = must.Get(tx.Passkey(&phone.PublicKey))
	twoOfThree      = must.Get(tx.NewKeyholders(2, ed(ann), ed(bob), passkey))
)

func ed(key *keys.Private) tx.Keyholder { return tx.Keyholder{Scheme: tx.Ed25519, Key: key.Public()} }

// assertion is what a browser would give, after change has had its say.
func assertion(challenge chain.Hash, change func(*tx.Signature)) tx.Signature {
	site := sha256.Sum256([]byte("wallet.example"))
	s := tx.Signature{By: passkey, AuthenticatorData: append(site[:], 0x05, 0, 0, 0, 1), ClientDataJSON: []byte(
		`{"type":"webauthn.get","challenge":"` + base64.RawURLEncoding.EncodeToString(challenge[:]) + `","origin":"https://wallet.example","crossOrigin":false}`)}
	change(&s)
	client := sha256.Sum256(s.ClientDataJSON)
	signed := sha256.Sum256(slices.Concat(s.AuthenticatorData, client[:]))
	var parts struct{ R, S *big.Int }
	must.Get(asn1.Unmarshal(must.Get(phone.Sign(nil, signed[:], crypto.SHA256)), &parts))
	parts.R.FillBytes(s.Value[:32])
	parts.S.FillBytes(s.Value[32:])
	return s
}

func sharedDraft() *tx.Draft {
	e := payer.Envelope("shared", since)
	e.Payer = tx.Authority{Account: twoOfThree.Address(), Keyholders: twoOfThree}
	return must.Get(tx.NewDraft(e, tx.Step{Transfers: []tx.Transfer{toBob}}))
}

func signShared(t testing.TB, change func(*tx.Signature)) *tx.Signed {
	d := sharedDraft()
	if err := errors.Join(d.Sign(ann), d.Add(assertion(d.Hash(), change))); err != nil {
		t.Fatal(err)
	}
	return must.Get(d.Step(0))
}

func TestOtherSignaturesChangeNoIDFeeOrEntryID(t *testing.T) {
	d := sharedDraft()
	if _, err := d.Step(0); err == nil || !strings.Contains(err.Error(), "2 keyholders must sign") {
		t.Errorf("an unsigned draft gave %v", err)
	}
	if d.Sign(carol) == nil {
		t.Error("a stranger signed")
	}
	if err := errors.Join(d.Sign(ann), d.Sign(bob)); err != nil {
		t.Fatal(err)
	}
	a, b := must.Get(d.Step(0)), signShared(t, func(*tx.Signature) {})
	if err := errors.Join(a.Verify(keys.Verifier{}), b.Verify(keys.Verifier{})); err != nil {
		t.Fatal(err)
	}
	bodyA, idsA := a.AppendEntries(nil, nil, tx.Effect{Count: 1})
	bodyB, idsB := b.AppendEntries(nil, nil, tx.Effect{Count: 1})
	if a.ID() != b.ID() || a.ID() != d.ID(0) || a.Weight() != 9 || b.Weight() != 9 || d.Weight(0) != 9 || !slices.Equal(idsA, idsB) {
		t.Errorf("they differ, with the weights %d and %d", a.Weight(), b.Weight())
	}
	if bytes.Equal(bodyA, bodyB) {
		t.Error("the body does not commit to the signatures")
	}
}

func TestAPasskeyMustAssertThisEnvelopeWithItsUserVerified(t *testing.T) {
	replace := func(old, with string) func(*tx.Signature) {
		return func(s *tx.Signature) {
			s.ClientDataJSON = bytes.Replace(s.ClientDataJSON, []byte(old), []byte(with), 1)
		}
	}
	for name, change := range map[string]func(*tx.Signature){
		"not verified":       func(s *tx.Signature) { s.AuthenticatorData[32] = 0x01 },
		"not present":        func(s *tx.Signature) { s.AuthenticatorData[32] = 0x04 },
		"an impossible copy": func(s *tx.Signature) { s.AuthenticatorData[32] = 0x15 },
		"short":              func(s *tx.Signature) { s.AuthenticatorData = s.AuthenticatorData[:36] },
		"a registration":     replace("webauthn.get", "webauthn.create"),
		"another challenge":  replace(`"challenge":"`, `"challenge":"A`),
		"a longer challenge": replace(`","origin`, `A","origin`),
	} {
		if err := signShared(t, change).Verify(keys.Verifier{}); !errors.Is(err, tx.ErrForged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestNoByteCanChange(t *testing.T) {
	for _, v := range examples(t) {
		for i := range v.signed.Bytes() {
			changed := slices.Clone(v.signed.Bytes())
			changed[i] ^= 1 << (i % 8)
			if other, err := tx.Decode(chainID, changed); err == nil && other.Verify(keys.Verifier{}) == nil {
				t.Errorf("%s: byte %d changed, and it is still valid", v.name, i)
			}
			if _, err := tx.Parse(v.signed.Bytes()[:i]); !errors.Is(err, tx.ErrMalformed) {
				t.Errorf("%s: its first %d bytes gave %v", v.name, i, err)
			}
		}
		if _, err := tx.Parse(append(slices.Clone(v.signed.Bytes()), 0)); err == nil {
			t.Errorf("%s: it took another byte", v.name)
		}
		if _, err := tx.Decode(chain.Hash{}, v.signed.Bytes()); err == nil {
			t.Errorf("%s: another chain took it", v.name)
		}
	}
}

func TestMalformedOrdersAreRefusedByName(t *testing.T) {
	type order struct {
		tx.Envelope
		steps []tx.Step
	}
	pays, key := tx.Step{Transfers: []tx.Transfer{toBob}}, chain.OrderKey{Number: 1}
	only := func(s tx.Step) func(*order) { return func(o *order) { o.steps[0] = s } }
	grant := func(g tx.Grant) func(*order) { g.Keyholders = twoOfThree; return only(tx.Step{Grant: &g}) }
	holders := func(need int, keys ...tx.Keyholder) func(*order) {
		return func(o *order) { o.Payer.Keyholders = tx.Keyholders{Need: need, Keys: keys} }
	}
	for want, change := range map[string]func(*order){
		"0 to 1200 seconds later":  func(o *order) { o.Expiry++ },
		"want Unix seconds":        func(o *order) { o.Since, o.Expiry = since*1000, since*1000 },
		"before its date":          func(o *order) { o.Date = o.Expiry + 1 },
		"needs its date":           func(o *order) { o.Made = true },
		"only asset 0":             func(o *order) { o.Asset = 1 },
		"sponsor is its payer":     func(o *order) { o.Sponsor = &o.Payer },
		"has 0 steps":              func(o *order) { o.steps = nil },
		"has 257 steps":            func(o *order) { o.steps = slices.Repeat(o.steps, 257) },
		"dated order has one step": func(o *order) { o.Date, o.steps = since, []tx.Step{pays, pays} },
		"has only transfers":       func(o *order) { o.steps = []tx.Step{pays, {Cancel: true}} },
		"transfers or cancels":     func(o *order) { o.Date, o.steps[0].Control = since, &tx.Control{Keyholders: twoOfThree} },
		"has 0 operations":         only(tx.Step{}),
		"has 1001 operations":      only(tx.Step{Transfers: make([]tx.Transfer, 1001)}),
		"more than 2^64-1":         only(tx.Step{Transfers: []tx.Transfer{toBob, {Amount: math.MaxUint64}}}),
		"stands alone":             only(tx.Step{Transfers: pays.Transfers, Cancel: true}),
		"does nothing else":        only(tx.Step{Transfers: pays.Transfers, Imports: []tx.Import{{Key: key}}}),
		"imports are not distinct": only(tx.Step{Imports: []tx.Import{{Key: key}, {Key: key}}}),
		"the key of no order":      only(tx.Step{Imports: []tx.Import{{}}}),
		"ends are not distinct":    only(tx.Step{Ends: []tx.End{{Grant: key}, {Grant: key}}}),
		"as of second 0":           only(tx.Step{Migrate: &tx.Migrate{}}),
		"as of second 1800000001":  only(tx.Step{Migrate: &tx.Migrate{Second: since + 1}}),
		"a hold or a limit":        grant(tx.Grant{End: 1}),
		"ends at 0":                grant(tx.Grant{Amount: 1}),
		"period is 3599":           grant(tx.Grant{End: 1, Amount: 1, Period: 3599}),
		"are 0 keyholders":         only(tx.Step{Control: &tx.Control{}}),
		"0 of 1 keyholders":        holders(0, ed(ann)),
		"2 of 1 keyholders":        holders(2, ed(ann)),
		"keys are not distinct":    holders(2, passkey, tx.Keyholder{Scheme: passkey.Scheme ^ 1, Key: passkey.Key}),
		"anyone could sign for":    func(o *order) { o.Payer.Account = chain.Key{} },
	} {
		o := order{payer.Envelope("a", since), []tx.Step{pays}}
		change(&o)
		if _, err := tx.NewDraft(o.Envelope, o.steps...); !errors.Is(err, tx.ErrMalformed) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	}
}

func TestAPayrollHasTheSameTermsInAnyOrder(t *testing.T) {
	rows := make([]tx.Transfer, 2500)
	for i := range rows {
		rows[i] = tx.Transfer{To: chain.Key{byte(i)}, Amount: uint64(i % 7), Reference: tx.ShortReference(uint64(i))}
	}
	steps := payer.Payroll("wages", since, rows)
	slices.Reverse(rows)
	again := payer.Payroll("wages", since+5, rows)
	if len(steps) != 3 || len(steps[2].Transfers()) != 500 || steps[0].Envelope().Terms() != again[2].Envelope().Terms() {
		t.Fatal("the terms differ")
	}
	rows[0].Reference[0]++
	if payer.Payroll("wages", since, rows)[0].Envelope().Terms() == steps[0].Envelope().Terms() {
		t.Error("another sheet has the same terms")
	}
	if steps[1].Slot() != again[1].Slot() || steps[0].Slot() == steps[1].Slot() || steps[0].Slot() == payer.Cancel("wages", since).Slot() {
		t.Error("the slots are wrong")
	}
}

func TestAnOrderHasThePlainOrdersKey(t *testing.T) {
	dated, plain := payer.PayDated("rent", 5, since, toBob), chain.Order{Payer: ann.Public(), ID: "rent", Placed: 5}
	undated := chain.Order{Payer: ann.Public(), ID: "rent"}
	if dated.Key() != plain.Key() || dated.Slot().Order != undated.Key() || payer.PayMade("rent", 5, toBob).Slot().Order != plain.Key() {
		t.Error("the keys differ")
	}
	e := payer.Envelope("rent", since)
	if e.Space = bob.Public(); e.Key() == undated.Key() {
		t.Error("a payee shares the payer's space")
	}
}

func TestTheLargestTransactionIsWithinTheLimits(t *testing.T) {
	var passkeys []tx.Keyholder
	for i := range tx.MaxKeyholders {
		passkeys = append(passkeys, tx.Keyholder{Scheme: tx.PasskeyOdd, Key: chain.Key{byte(i)}})
	}
	e, all := payer.Envelope("large", since), tx.Authority{Keyholders: must.Get(tx.NewKeyholders(8, passkeys...)), Grant: chain.OrderKey{Number: 1}}
	e.Payer.Keyholders, e.Payer.Grant, e.Sponsor, e.Space = all.Keyholders, all.Grant, &all, bob.Public()
	steps := slices.Repeat([]tx.Step{{Transfers: []tx.Transfer{toBob}}}, tx.MaxSteps)
	steps[0].Transfers = make([]tx.Transfer, tx.MaxOperations)
	d := must.Get(tx.NewDraft(e, steps...))
	for _, holder := range passkeys {
		if d.Add(tx.Signature{By: holder, ClientDataJSON: make([]byte, tx.MaxPasskeyData+1)}) == nil || d.Add(tx.Signature{By: holder, ClientDataJSON: make([]byte, tx.MaxPasskeyData)}) != nil {
			t.Fatal("the limit of a passkey's data is elsewhere")
		}
	}
	if largest := must.Get(d.Step(0)); largest.Room() != tx.MaxRoom || largest.VerifyPasskeys() == nil {
		t.Errorf("it takes the room of %d", largest.Room())
	}
}

func TestEntriesReadBackAndBindWhatTheySay(t *testing.T) {
	e := payer.Envelope("split", since)
	e.Sponsor = &tx.Authority{Account: carol.Public()}
	signed := txtest.Sign(e, []tx.Step{{Transfers: []tx.Transfer{toBob, longOne, toBob}}}, ann, carol)[0]
	effect := tx.Effect{Payer: tx.Posting{Held: 9, Counted: 3}, Sponsor: tx.Posting{Fee: 4, Freed: 4}, Count: 13}
	body, ids := signed.AppendEntries(nil, nil, effect)
	batch := &chain.Batch{Body: body}
	if batch.Len() != signed.Entries() || !slices.Equal(ids, batch.IDs(chainID)) || ids[0] != signed.ID() || ids[3] == ids[5] {
		t.Fatal("the IDs are wrong")
	}
	if lead, ok := tx.ReadLead(new(batch.Payment(0))); !ok || lead != (tx.Lead{Payer: ann.Public(), Digest: sha256.Sum256(signed.Bytes()), Expiry: signed.Expiry()}) {
		t.Errorf("the lead reads as %v", lead)
	}
	effect.Payer.Transaction, effect.Payer.Account, effect.Sponsor.Transaction, effect.Sponsor.Account = ids[0], ann.Public(), ids[0], carol.Public()
	for i := range batch.Len() {
		entry := batch.Payment(i)
		posting, isPosting := tx.ReadPosting(&entry)
		paid, isTransfer := tx.ReadTransfer(&entry)
		if isPosting != (i == 1 || i == 2) || isPosting && posting != [...]tx.Posting{1: effect.Payer, effect.Sponsor}[i] {
			t.Errorf("entry %d reads as the posting %v", i, posting)
		}
		if isTransfer != (i >= 3) || isTransfer != entry.Kind().Credits() || isTransfer && (paid.Count != uint64(8+i) || !signed.Made(paid, i) || signed.Made(paid, i-1)) {
			t.Errorf("entry %d reads as the transfer %v", i, paid)
		}
		if entry.Signed() || entry.Expires >= 1<<53 || entry.Expiry() < signed.Expiry() || !isTransfer && entry.From != (chain.Key{}) {
			t.Errorf("entry %d would mislead an earlier reader", i)
		}
		for _, at := range []int{0, 63} {
			forged := entry
			forged.Signature[at]++
			_, isPosting = tx.ReadPosting(&forged)
			if _, isTransfer = tx.ReadTransfer(&forged); isPosting || isTransfer {
				t.Errorf("entry %d keeps its ID with other details", i)
			}
		}
	}
	if batch.Payment(3).Reference != 7 || batch.Payment(4).Reference != 0 {
		t.Error("a reference shows wrongly")
	}
}

func FuzzDecode(f *testing.F) {
	for _, v := range examples(f) {
		f.Add(v.signed.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		signed, err := tx.Parse(data)
		if err != nil {
			return
		}
		_ = signed.VerifyPasskeys()
		if body := signed.AppendBody(nil, tx.Effect{}); signed.Room() > tx.MaxRoom || len(body) > signed.Room()*chain.EntrySize {
			t.Errorf("it takes the room of %d, and has %d bytes of entries", signed.Room(), len(body))
		}
		if signed.HasShortForm() {
			if spelled := throughShortForm(signed); !bytes.Equal(spelled, data) {
				t.Errorf("its short form stands for %x", spelled)
			}
		}
		if signed.Envelope().Steps == 1 {
			if d, err := tx.NewDraft(*signed.Envelope(), *signed.Operations()); err != nil || d.ID(0) != signed.ID() {
				t.Errorf("it is not spelled as a draft would spell it: %v", err)
			}
		}
	})
}

func throughShortForm(t *tx.Signed) []byte {
	return tx.SpellOut(t.Envelope().Chain, []tx.Short{{}, {Form: t.AppendShort(nil), Payer: t.Payer(), Payee: t.Transfers()[0].To}})[1]
}

func TestEntriesThatAreBoundTogetherAreThoseOfEachAlone(t *testing.T) {
	var want, got []byte
	var afterLeads []int
	for _, v := range slices.Repeat(examples(t), 10) {
		for i := 1; i < v.signed.Entries(); i++ {
			afterLeads = append(afterLeads, len(got)/chain.EntrySize+i)
		}
		effect := tx.Effect{Payer: tx.Posting{Fee: 3}, Count: uint64(len(got)) + tx.MaxOperations}
		want, got = v.signed.AppendBody(want, effect), v.signed.AppendUnbound(got, effect)
	}
	if tx.Bind(got, afterLeads); !bytes.Equal(got, want) {
		t.Error("they differ")
	}
}

func FuzzShortForm(f *testing.F) {
	for _, signed := range []*tx.Signed{
		payer.Pay("a", since, longOne), payer.PayMade("a", since, toBob), payer.PayDated("a", since+9, since, tx.Transfer{To: bob.Public()}),
	} {
		if !signed.HasShortForm() || !bytes.Equal(throughShortForm(signed), signed.Bytes()) {
			f.Errorf("%x does not survive its short form", signed.Bytes())
		}
		f.Add(signed.AppendShort(nil))
	}
	f.Fuzz(func(t *testing.T, short []byte) {
		if signed, err := tx.Decode(chainID, tx.SpellOut(chainID, []tx.Short{{Form: short, Payer: ann.Public(), Payee: bob.Public()}})[0]); err == nil && !signed.HasShortForm() {
			t.Errorf("it stands for %x", signed.Bytes())
		}
	})
}

func TestManyAreReadAsEachAloneIs(t *testing.T) {
	var all [][]byte
	for i := range 40 {
		id := fmt.Sprint(i)
		all = append(all, payer.PayMade(id, since, toBob).Bytes(), payer.PayDated(id, since, since, toBob).Bytes(), payer.Pay(id, since, longOne).Bytes())
	}
	for i, v := range examples(t) {
		all = slices.Insert(all, 7*i, v.signed.Bytes())
	}
	wrongStep := slices.Clone(all[1])
	wrongStep[len(wrongStep)-70]++
	all = slices.Insert(all, 70, nil, all[1][:200], wrongStep, txtest.Payer{Signer: ann}.Pay("elsewhere", since, toBob).Bytes())
	next, refused := 0, 0
	tx.DecodeAll(chainID, all, func(i int, got *tx.Signed, err error) {
		want, wantErr := tx.Decode(chainID, all[next])
		if i != next || fmt.Sprint(err) != fmt.Sprint(wantErr) || !reflect.DeepEqual(got, want) {
			t.Errorf("transaction %d came as %d, or differs: %v, and alone %v", next, i, err, wantErr)
		}
		if next++; err != nil {
			refused++
		} else if e := got.Envelope(); got.Key() != e.Key() || !e.Made && got.Slot().Order != e.UndatedKey() {
			t.Errorf("transaction %d has other keys than its envelope", i)
		}
	})
	if next != len(all) || refused != 4 {
		t.Errorf("%d of %d were told of, and %d refused", next, len(all), refused)
	}
}

func BenchmarkDecodeOneTransfer(b *testing.B) {
	encoded := payer.PayMade("a", since, toBob).Bytes()
	b.ReportAllocs()
	for b.Loop() {
		must.Get(tx.Decode(chainID, encoded))
	}
}

func BenchmarkDecodeMany(b *testing.B) {
	all := slices.Repeat([][]byte{payer.PayMade("a", since, toBob).Bytes()}, 32)
	b.ReportAllocs()
	for b.Loop() {
		tx.DecodeAll(chainID, all, func(_ int, _ *tx.Signed, err error) { must.Do(err) })
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(all)), "ns/transaction")
}
