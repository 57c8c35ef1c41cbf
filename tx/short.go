package tx

import (
	"bytes"
	"encoding/binary"

	"harbor.example/kestrel/chain"
)

// Most transactions are one transfer that its payer signs and pays for. Nodes send those to each other in a short form,
// which is under two fifths of the bytes. It leaves out the chain, the two accounts and all that follows from the rest:
//
//	ID (32) | signature (64) | 2 × date + made | since less date | expiry less since | most fee | amount | reference
//
// Numbers are varints, and the reference lacks its leading zeros.
const (
	shortStart = len(chain.Hash{}) + len(chain.Signature{})
	// spelledBytes is the length of every transaction that has a short form.
	spelledBytes = 315
	// These are where its envelope has the root, and where its step begins and ends.
	rootAt, stepAt, stepEnd = 70, 173, 250
)

// HasShortForm reports whether AppendShort takes the transaction.
func (t *Signed) HasShortForm() bool {
	e := &t.envelope
	return e.Steps == 1 && e.Sponsor == nil && e.Space == chain.Key{} && e.Placed == 0 && e.Cutover == 0 &&
		e.Payer.isOwnKey() && !e.Payer.HasGrant() && t.step.Len() == 1 && len(t.step.Transfers) == 1
}

// AppendShort adds the short form to buf.
func (t *Signed) AppendShort(buf []byte) []byte {
	e, transfer := &t.envelope, &t.step.Transfers[0]
	buf = append(append(buf, e.ID[:]...), t.signatures[0].Value[:]...)
	for _, n := range [...]uint64{2*e.Date + uint64(count(e.Made)), uint64(uint32(e.Since - e.Date)), e.Expiry - e.Since, e.MaxFee, transfer.Amount} {
		buf = binary.AppendUvarint(buf, n)
	}
	return append(buf, bytes.TrimLeft(transfer.Reference[:], "\x00")...)
}

// A Short is a short form, with the accounts that it leaves out.
type Short struct {
	Form         []byte
	Payer, Payee chain.Key
}

// SpellOut returns the bytes that each short form stands for, or nil for one that is none. It leaves all other checks to Decode.
func SpellOut(chainID chain.Hash, shorts []Short) [][]byte {
	all, sound := make([][]byte, len(shorts)), make([][]byte, 0, len(shorts))
	for i := range shorts {
		if all[i] = shorts[i].spellWithoutRoot(chainID); all[i] != nil {
			sound = append(sound, all[i])
		}
	}
	roots := make([]chain.Hash, len(sound))
	hashEach(roots, stepTag, func(i int) []byte { return sound[i][stepAt:stepEnd] })
	for i := range sound {
		copy(sound[i][rootAt:], roots[i][:])
	}
	return all
}

func (s *Short) spellWithoutRoot(chainID chain.Hash) []byte {
	short := s.Form
	if len(short) < shortStart {
		return nil
	}
	var numbers [5]uint64
	rest := short[shortStart:]
	for i := range numbers {
		n, size := binary.Uvarint(rest)
		if size <= 0 {
			return nil
		}
		numbers[i], rest = n, rest[size:]
	}
	transfer := Transfer{To: s.Payee, Amount: numbers[4]}
	if len(rest) > len(transfer.Reference) {
		return nil
	}
	copy(transfer.Reference[len(transfer.Reference)-len(rest):], rest)
	date := numbers[0] / 2
	e := Envelope{
		Chain: chainID, Payer: Authority{Account: s.Payer, Keyholders: OneKey(s.Payer)}, ID: chain.Hash(short), Date: date, Made: numbers[0]%2 == 1,
		Steps: 1, Total: transfer.Amount, Since: date + numbers[1], Expiry: date + numbers[1] + numbers[2], MaxFee: numbers[3],
	}
	signature := Signature{By: e.Payer.Keyholders.Keys[0], Value: chain.Signature(short[len(e.ID):])}
	step := Step{Transfers: []Transfer{transfer}}
	return signature.append(step.append(e.append(make([]byte, 0, spelledBytes)), 0), 0)
}
