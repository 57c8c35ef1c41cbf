package tx

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/manyhash"
)

// This file alone knows how a batch holds a transaction: as a lead, a posting for the payer, one for a sponsor, and an
// entry for each transfer. All have the result Paid. Only a transfer names an account as its sender or payee, so a
// reader that knows no transactions sees deposits and nothing else.

// A Posting is what a transaction did to one account's balance, besides its transfers.
// The balance changes by Freed, less Fee, Held and the transfers that it sent, and by those that it was paid.
type Posting struct {
	Transaction chain.Hash `json:"transaction"`
	Account     chain.Key  `json:"account"`
	// Fee is 0 for a payer that has a sponsor.
	Fee uint64 `json:"fee,string"`
	// Held and Freed are the rise and the fall of all the account's holds together. One of them is 0.
	Held  uint64 `json:"held,string"`
	Freed uint64 `json:"freed,string"`
	// Counted is the rise of the account's count, with that for its transfers.
	Counted int `json:"counted"`
}

// An Effect is the part of a transaction's entries that the ledger decides. It need not fill in a posting's names.
type Effect struct {
	Payer, Sponsor Posting
	// Count is the payer's afterwards. Its last numbers are the transfers'.
	Count uint64
}

// Entries counts those that the transaction has in a batch.
func (t *Signed) Entries() int { return 2 + count(t.envelope.Sponsor != nil) + len(t.step.Transfers) }

// AppendEntries adds the entries to a batch's body, and their IDs to ids.
func (t *Signed) AppendEntries(body []byte, ids []chain.Hash, effect Effect) ([]byte, []chain.Hash) {
	first := len(body)
	body = t.AppendBody(body, effect)
	return body, chain.AppendEntryIDs(append(ids, t.id), t.envelope.Chain, body[first+chain.EntrySize:])
}

// AppendBody is AppendEntries without the IDs.
func (t *Signed) AppendBody(body []byte, effect Effect) []byte {
	afterLead := len(body) + chain.EntrySize
	body = t.AppendUnbound(body, effect)
	for at := afterLead; at < len(body); at += chain.EntrySize {
		new(bound(chain.DecodePayment(body[at:]))).Append(body[:at])
	}
	return body
}

// AppendUnbound is AppendBody without the hash that binds each entry after the lead to its transaction. Bind must follow.
func (t *Signed) AppendUnbound(body []byte, effect Effect) []byte {
	body = slices.Grow(body, t.Entries()*chain.EntrySize)
	add := func(entry chain.Payment) { body = chain.AppendEntry(body, &entry, chain.Paid) }
	add(t.Lead())
	add(t.posting(t.Payer(), effect.Payer))
	if sponsor, has := t.Sponsor(); has {
		add(t.posting(sponsor, effect.Sponsor))
	}
	for i, transfer := range t.step.Transfers {
		add(Paid{t.id, t.Payer(), effect.Count - uint64(len(t.step.Transfers)-1-i), transfer}.unbound())
	}
	return body
}

// An entry's ID covers no signature, and that field holds the transaction's ID and an account or a reference. So a field that it covers has their hash.
const postingTag, transferTag = "kestrel/posting/v1", "kestrel/transfer/v1"

func bindingTag(entry *chain.Payment) string {
	if entry.IsTransfer() {
		return transferTag
	}
	return postingTag
}

func bound(entry chain.Payment) chain.Payment {
	setBinding(&entry, chain.Digest(bindingTag(&entry), []chain.Hash{chain.Hash(entry.Signature[32:]), chain.Hash(entry.Signature[:])}))
	return entry
}

func transferCheck(sum chain.Hash) uint64 {
	return binary.BigEndian.Uint64(sum[:])&checkBits | farAhead
}

func setBinding(entry *chain.Payment, sum chain.Hash) {
	if entry.IsTransfer() {
		entry.Expires = transferCheck(sum)
	} else {
		entry.To = chain.Key(sum)
	}
}

// Where an entry's binary form has the fields that a binding concerns.
const toAt, nonceAt, expiresAt, signatureAt = 32, 72, 80, 96

func isTransfer(entry []byte) bool {
	p := chain.Payment{Nonce: binary.BigEndian.Uint64(entry[nonceAt:])}
	return p.IsTransfer()
}

// bindingIn returns the field of an entry that holds its binding.
func bindingIn(entry []byte) []byte {
	if isTransfer(entry) {
		return entry[expiresAt:][:8]
	}
	return entry[toAt:][:len(chain.Key{})]
}

// eachBinding gives the field of each entry at some indexes of a body, and what it should hold. Many together cost a third as much.
func eachBinding(body []byte, indexes []int, visit func(field, binding []byte)) {
	sums := make([]chain.Hash, min(len(indexes), 64))
	for some := range slices.Chunk(indexes, 64) {
		for _, tag := range [...]string{postingTag, transferTag} {
			tagged, transfers := make([][]byte, 0, 64), tag == transferTag
			for _, index := range some {
				if entry := body[index*chain.EntrySize:]; isTransfer(entry) == transfers {
					tagged = append(tagged, entry)
				}
			}
			manyhash.Sum(sums[:len(tagged)], []byte(tag), len(chain.Signature{}), func(k int, rest []byte) {
				signature := tagged[k][signatureAt:]
				*(*[32]byte)(rest), *(*[32]byte)(rest[32:]) = [32]byte(signature[32:]), [32]byte(signature)
			})
			for k, entry := range tagged {
				if transfers {
					binary.BigEndian.PutUint64(sums[k][:], transferCheck(sums[k]))
				}
				field := bindingIn(entry)
				visit(field, sums[k][:len(field)])
			}
		}
	}
}

// Bind completes the entries at some indexes of a body, which AppendUnbound wrote.
func Bind(body []byte, indexes []int) {
	eachBinding(body, indexes, func(field, binding []byte) { copy(field, binding) })
}

// AreBound reports that Bind would change nothing.
func AreBound(body []byte, indexes []int) bool {
	all := true
	eachBinding(body, indexes, func(field, binding []byte) { all = all && bytes.Equal(field, binding) })
	return all
}

// EqualOnceBound reports whether Bind would turn what AppendUnbound wrote for one transaction into some entries that AreBound.
// It overwrites the former.
func EqualOnceBound(unbound, entries []byte) bool {
	for at := chain.EntrySize; at < len(unbound) && len(unbound) == len(entries); at += chain.EntrySize {
		copy(bindingIn(unbound[at:]), bindingIn(entries[at:]))
	}
	return bytes.Equal(unbound, entries)
}

// leadOf takes the envelope's hash and key. A dated order's lead has that key, so that an index finds it as it does a plain order.
func leadOf(e *Envelope, hash chain.Hash, key chain.OrderKey, step int) chain.Payment {
	if e.Lasting() {
		key = chain.OrderKey{}
	}
	return chain.Payment{
		To: chain.Key(hash), Nonce: chain.SpareNonce(chain.SpareLead, uint64(step)),
		Expires: chain.Salted(e.Expiry, uint64(key.Series)), Reference: key.Number,
	}
}

func (t *Signed) unsignedLead() chain.Payment { return leadOf(&t.envelope, t.hash, t.key, t.number) }

// Lead returns the first entry. Its ID is the transaction's, so a receipt for one is a receipt for the other.
func (t *Signed) Lead() chain.Payment {
	lead := t.unsignedLead()
	lead.Signature = pair(t.digest, t.Payer())
	return lead
}

func pair(first, second [32]byte) (both chain.Signature) {
	copy(both[copy(both[:], first[:]):], second[:])
	return both
}

// A Lead is what a transaction's first entry says of it. The entry's ID covers neither Payer nor Digest.
type Lead struct {
	Payer chain.Key
	// Digest is the SHA-256 of the transaction's bytes.
	Digest chain.Hash
	Step   int
	Expiry uint64
	// Order is the key of a dated order, and zero for a lasting one.
	Order chain.OrderKey
}

// ReadLead reads an entry, if it is a lead.
func ReadLead(entry *chain.Payment) (Lead, bool) {
	kind, step := entry.Spare()
	if kind != chain.SpareLead {
		return Lead{}, false
	}
	order := chain.OrderKey{Series: entry.OrderKey().Series, Number: entry.Reference}
	return Lead{chain.Key(entry.Signature[32:]), chain.Hash(entry.Signature[:]), int(step), entry.Expiry(), order}, true
}

func (t *Signed) posting(account chain.Key, p Posting) chain.Payment {
	p.Transaction, p.Account = t.id, account
	return p.unbound(t.envelope.Expiry)
}

func (p Posting) unbound(expiry uint64) chain.Payment {
	return chain.Payment{
		Amount: p.Held + p.Freed, Nonce: chain.SpareNonce(chain.SparePosting, uint64(2*p.Counted+count(p.Freed > 0))),
		Expires: expiry, Reference: p.Fee, Signature: pair(p.Account, p.Transaction),
	}
}

// PostedTo returns the account of a posting in a checked batch. Unlike ReadPosting, it hashes nothing.
func PostedTo(entry *chain.Payment) (account chain.Key) {
	if kind, _ := entry.Spare(); kind == chain.SparePosting {
		account = chain.Key(entry.Signature[:])
	}
	return account
}

// ReadPosting reads an entry, if it is a posting. The entry's ID covers all that it returns.
func ReadPosting(entry *chain.Payment) (Posting, bool) {
	kind, number := entry.Spare()
	if kind != chain.SparePosting {
		return Posting{}, false
	}
	p := Posting{Transaction: chain.Hash(entry.Signature[32:]), Account: chain.Key(entry.Signature[:]), Fee: entry.Reference, Counted: int(number / 2)}
	if number%2 == 1 {
		p.Freed = entry.Amount
	} else {
		p.Held = entry.Amount
	}
	return p, bound(p.unbound(entry.Expires)) == *entry
}

// Paid is a transfer that a batch holds.
type Paid struct {
	Transaction chain.Hash
	Payer       chain.Key
	// Count is the payer's, which each transfer raises. So no two in a chain have the same ID.
	Count uint64
	Transfer
}

// A transfer's Expires has no other use, so it holds a check. These bits keep it decades ahead, and within a JSON double.
const (
	checkBits = 1<<53 - 1
	farAhead  = 3 << 30
)

func (p Paid) unbound() chain.Payment {
	short, _ := p.Reference.Short()
	return chain.Payment{
		From: p.Payer, To: p.To, Amount: p.Amount, Nonce: chain.TransferNonce(p.Count),
		Reference: short, Signature: pair(p.Reference, p.Transaction),
	}
}

// ReadTransfer reads an entry, if it is a transfer. The entry's ID covers a long reference and the transaction's ID with
// only 51 bits. Whoever distrusts a node that much asks for the transaction and its receipt, and calls Made.
func ReadTransfer(entry *chain.Payment) (Paid, bool) {
	if !entry.IsTransfer() {
		return Paid{}, false
	}
	p := Paid{chain.Hash(entry.Signature[32:]), entry.From, entry.Nonce - chain.TransferNonce(0), Transfer{entry.To, entry.Amount, Reference(entry.Signature[:])}}
	return p, bound(p.unbound()) == *entry
}

// CheckBound refuses a transfer or a posting whose signature's field has been changed. The entry's ID does not show that.
func CheckBound(entry *chain.Payment) error {
	if kind, _ := entry.Spare(); (kind == chain.SparePosting || entry.IsTransfer()) && bound(*entry) != *entry {
		return errors.New("the entry's transaction, account or reference has been changed")
	}
	return nil
}

// ReferenceOf returns the whole reference of a plain payment or a transfer. An entry's own field has 0 for a long one.
func ReferenceOf(entry *chain.Payment) Reference {
	if entry.IsTransfer() {
		return Reference(entry.Signature[:])
	}
	return ShortReference(entry.Reference)
}

// Made reports whether the entry that lies so many places after the transaction's lead holds a transfer.
func (t *Signed) Made(p Paid, afterLead int) bool {
	i := afterLead - (t.Entries() - len(t.step.Transfers))
	return i >= 0 && i < len(t.step.Transfers) && p.Transaction == t.id && p.Payer == t.Payer() && p.Transfer == t.step.Transfers[i]
}
