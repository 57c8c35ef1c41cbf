package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/tx"
)

// The compact form of a run of payments is their room and then, for each:
//
//	3 × sender's place + result | payee's place | amount | nonce | expiry less the one before | reference | signature (64)
//
// Numbers are varints. A place is an account's index plus one, or else 0 and then the address (32). Only an anchored
// account goes by its index, since no reset can give that index to another, and every node that has it agrees.
//
// In a run, where no payment has a result, those codes mark transactions. One that has a short form is:
//
//	3 × payer's place + 2 | payee's place | the short form's length | the short form
//
// Any other is the number 1, its length and its bytes.
const (
	transactionCode   = 1
	shortCode         = 2
	resultCodes       = uint64(chain.PaidOpening) + 1
	leastCompactBytes = 6 + len(chain.Signature{})
	// UsualCompactBytes is about what a payment between anchored accounts takes.
	UsualCompactBytes = 88
	// MaxCompactBytes is the most that a payment takes in the compact form.
	MaxCompactBytes = 2*(1+len(chain.Key{})) + 4*binary.MaxVarintLen64 + len(chain.Signature{})
)

var (
	// ErrUnknownAccount means that packed payments use an index that is not anchored here. Their sender may just be ahead.
	ErrUnknownAccount = errors.New("a payment names an account that this node has not seen anchored")
	errMalformed      = errors.New("packed payments are malformed")
)

// Places say where a payment's two accounts were found, to save looking for them again. An
// execution checks them before use. The zero value knows neither.
type Places struct{ from, to uint32 }

func (p Places) indexes() (from, to int) { return int(p.from) - 1, int(p.to) - 1 }

// below is indexes, except that those from limit up are absent.
func (p Places) below(limit int) (from, to int) {
	if from, to = p.indexes(); from >= limit {
		from = absent
	}
	if to >= limit {
		to = absent
	}
	return from, to
}

// A Packer turns payments into their compact form and back. It is safe for anyone to use.
type Packer struct {
	anchored *directory
	// lent, if it is set, has more addresses to unpack.
	lent *State
}

// Packer returns a packer for the accounts of a trunk that only ever applies anchored batches, or of what LoadAfter returned.
func (s *State) Packer() Packer {
	if s.sharedLen > 0 {
		return Packer{s.shared, s}
	}
	return Packer{anchored: s.own}
}

// Accounts returns the number of accounts whose indexes the packer can read.
func (p Packer) Accounts() int { return p.anchored.len() }

// Pack appends the compact form of payments, for a reader that has at least known Accounts.
func (p Packer) Pack(buf []byte, payments []chain.Payment, known int) (packed []byte, places []Places) {
	w, places := compactWriter{Packer: p, known: known, buf: beginCompact(buf, chain.RoomOf(payments))}, make([]Places, len(payments))
	for first := 0; first < len(payments); first += window / 2 {
		w.write(payments[first:min(first+window/2, len(payments))], places[first:], func(int) chain.Result { return 0 })
	}
	return w.buf, places
}

// PackBody is Pack for a batch's payments and their results. It uses all cores.
func (p Packer) PackBody(buf []byte, batch *chain.Batch, known int) []byte {
	buf = beginCompact(buf, batch.Len())
	for packed := range cores.Ahead(stretchesFor(batch.Len()), func(i int) []byte { return p.packStretch(batch, i*stretchPayments, known) }) {
		buf = append(buf, packed...)
	}
	return buf
}

func (p Packer) packStretch(batch *chain.Batch, first, known int) []byte {
	end := min(first+stretchPayments, batch.Len())
	w := compactWriter{Packer: p, known: known, buf: make([]byte, 0, (end-first)*UsualCompactBytes*9/8)}
	if first > 0 {
		w.expires = batch.Payment(first - 1).Expires
	}
	var payments [window / 2]chain.Payment
	var places [window / 2]Places
	for ; first < end; first += len(payments) {
		run := payments[:min(len(payments), end-first)]
		for i := range run {
			run[i].Decode(batch.Body[(first+i)*chain.EntrySize:])
		}
		w.write(run, places[:], func(i int) chain.Result { return batch.Result(first + i) })
	}
	return w.buf
}

// PackedCount returns about how much room the payments that Pack wrote take, without reading them. No lie makes it less than the bytes could hold.
func PackedCount(packed []byte) int {
	claimed, _ := binary.Uvarint(packed)
	return max(int(min(claimed, uint64(len(packed)))), len(packed)/MaxCompactBytes)
}

// PackedAlone reports that Pack wrote one transaction and nothing else.
func PackedAlone(packed []byte) bool {
	r := compactReader{rest: packed, chainID: new(chain.Hash)}
	room := r.number()
	r.readOne(0, new(chain.Payment), new(Places))
	return room <= chain.MaxRoom && len(r.short)+len(r.whole) == 1 && r.end() == nil && len(packed) <= chain.MaxRoom*MaxCompactBytes
}

// Unpack reads what Pack wrote, unless that takes more room than limit.
func (p Packer) Unpack(chainID chain.Hash, packed []byte, limit int) ([]chain.Payment, []Places, error) {
	r, room, err := p.newReader(packed, limit, 1)
	if err != nil {
		return nil, nil, err
	}
	most, count := min(room, len(packed)/leastCompactBytes), 0
	payments, places := make([]chain.Payment, most), make([]Places, most)
	for r.chainID = &chainID; count < most && len(r.rest) > 0 && r.err == nil; {
		count += r.read(payments[count:min(count+window/2, most)], places[count:])
	}
	if err := r.end(); err != nil {
		return nil, nil, err
	}
	if count+r.extraRoom != room {
		return nil, nil, errMalformed
	}
	if 2*count < most {
		return slices.Clone(payments[:count]), places[:count], nil
	}
	return payments[:count:count], places[:count], nil
}

// UnpackBody reads a body of at most limit payments that PackBody wrote.
func (p Packer) UnpackBody(packed []byte, limit int) ([]byte, error) {
	r, count, err := p.newReader(packed, limit, leastCompactBytes)
	if err != nil {
		return nil, err
	}
	body := make([]byte, 0, count*chain.EntrySize)
	var payments [window / 2]chain.Payment
	var places [window / 2]Places
	for first := 0; first < count && r.err == nil; first += len(payments) {
		run := payments[:min(len(payments), count-first)]
		r.read(run, places[:])
		for i := range run {
			body = chain.AppendEntry(body, &run[i], r.results[i])
		}
	}
	if err := r.end(); err != nil {
		return nil, err
	}
	return body, nil
}

type compactWriter struct {
	Packer
	buf     []byte
	known   int
	expires uint64
}

func beginCompact(buf []byte, count int) []byte {
	return binary.AppendUvarint(slices.Grow(buf, count*UsualCompactBytes), uint64(count))
}

// write takes up to half a window of payments.
func (w *compactWriter) write(payments []chain.Payment, places []Places, result func(i int) chain.Result) {
	var addresses [window]chain.Key
	for i := range payments {
		addresses[2*i], addresses[2*i+1] = payments[i].From, payments[i].To
	}
	w.anchored.place(addresses[:2*len(payments)], places, w.known)
	buf := w.buf
	for i := range payments {
		p, at := &payments[i], places[i]
		code := uint64(result(i))
		if p.Attached != nil {
			if code = shortCode; !tx.Of(p).HasShortForm() {
				buf = chain.Attach(append(buf, transactionCode), p.Attached.Bytes)
				continue
			}
		}
		if buf = binary.AppendUvarint(buf, resultCodes*uint64(at.from)+code); at.from == 0 {
			buf = append(buf, p.From[:]...)
		}
		if buf = binary.AppendUvarint(buf, uint64(at.to)); at.to == 0 {
			buf = append(buf, p.To[:]...)
		}
		if p.Attached != nil {
			buf = chain.Attach(buf, tx.Of(p).AppendShort(make([]byte, 0, MaxCompactBytes)))
			continue
		}
		buf = binary.AppendUvarint(binary.AppendUvarint(buf, p.Amount), p.Nonce)
		buf = binary.AppendUvarint(binary.AppendVarint(buf, int64(p.Expires-w.expires)), p.Reference)
		buf, w.expires = append(buf, p.Signature[:]...), p.Expires
	}
	w.buf = buf
}

// A compactReader yields zeros after its first error.
type compactReader struct {
	Packer
	rest    []byte
	err     error
	expires uint64
	results [window / 2]chain.Result
	// chainID is nil for a body, which has no transactions. extraRoom is what those read so far take beyond one each.
	chainID   *chain.Hash
	extraRoom int
	// These are the present window's transactions. They wait for their accounts' addresses, and for each other, to be hashed together.
	whole, short []carried
}

type carried struct {
	index int
	form  []byte
}

func (p Packer) newReader(packed []byte, limit, leastBytes int) (r *compactReader, count int, err error) {
	r = &compactReader{Packer: p, rest: packed}
	claimed := r.number()
	switch {
	case r.err != nil || claimed > uint64(len(r.rest)/leastBytes):
		return nil, 0, errMalformed
	case int(claimed) > limit:
		return nil, 0, fmt.Errorf("%d packed payments are over the limit of %d", claimed, limit)
	}
	return r, int(claimed), nil
}

func (r *compactReader) fail() { r.rest, r.err = nil, errMalformed }

func (r *compactReader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *compactReader) bytes(into []byte) {
	if len(r.rest) < len(into) {
		r.fail()
	}
	r.rest = r.rest[copy(into, r.rest):]
}

func (r *compactReader) place(place uint64, address *chain.Key) uint32 {
	if place == 0 {
		r.bytes(address[:])
	} else if place > MaxAccounts {
		r.fail()
	}
	return uint32(place)
}

func (r *compactReader) carry(list *[]carried, index int) {
	var form []byte
	form, r.rest = chain.CutAttached(r.rest)
	if form == nil {
		r.fail()
	}
	*list = append(*list, carried{index, form})
}

// makeHandles puts those of the carried transactions in their places in the window.
func (r *compactReader) makeHandles(payments []chain.Payment) {
	shorts := make([]tx.Short, 0, window/2)
	for _, c := range r.short {
		shorts = append(shorts, tx.Short{Form: c.form, Payer: payments[c.index].From, Payee: payments[c.index].To})
	}
	spelled := tx.SpellOut(*r.chainID, shorts)
	for _, c := range r.whole {
		spelled = append(spelled, slices.Clone(c.form)) // or one that waits long would keep its whole message in memory
	}
	all := slices.Concat(r.short, r.whole)
	tx.DecodeAll(*r.chainID, spelled, func(i int, t *tx.Signed, err error) {
		if err != nil {
			r.fail()
			return
		}
		payments[all[i].index] = t.Handle()
		r.extraRoom += t.Room() - 1
	})
	r.short, r.whole = r.short[:0], r.whole[:0]
}

func (r *compactReader) readOne(i int, p *chain.Payment, places *Places) {
	code := r.number()
	if r.chainID != nil && code == transactionCode {
		r.carry(&r.whole, i)
		return
	}
	r.results[i], places.from = chain.Result(code%resultCodes), r.place(code/resultCodes, &p.From)
	places.to = r.place(r.number(), &p.To)
	if r.chainID != nil && code%resultCodes == shortCode {
		r.carry(&r.short, i)
		return
	}
	p.Amount, p.Nonce = r.number(), r.number()
	zigzag := r.number()
	r.expires += zigzag>>1 ^ -(zigzag & 1)
	p.Expires, p.Reference = r.expires, r.number()
	r.bytes(p.Signature[:])
}

// read fills in up to half a window of payments, and returns how many. Only a run may end sooner.
func (r *compactReader) read(payments []chain.Payment, places []Places) int {
	for i := range payments {
		if r.chainID != nil && len(r.rest) == 0 {
			payments = payments[:i]
			break
		}
		r.readOne(i, &payments[i], &places[i])
	}
	if r.err == nil && !r.anchored.name(payments, places) && !r.nameLent(payments, places) {
		r.err = ErrUnknownAccount
	}
	if r.err == nil && len(r.short)+len(r.whole) > 0 {
		r.makeHandles(payments)
	}
	return len(payments)
}

func (r *compactReader) end() error {
	if r.err == nil && len(r.rest) > 0 {
		return errMalformed
	}
	return r.err
}

// place finds up to a window of addresses, a sender's and then a payee's, among the first limit.
func (d *directory) place(addresses []chain.Key, places []Places, limit int) {
	var found [window]int
	for i := range addresses {
		found[i] = absent
	}
	d.findAll(addresses, found[:], 0, limit)
	for i := range len(addresses) / 2 {
		places[i] = Places{uint32(found[2*i] + 1), uint32(found[2*i+1] + 1)}
	}
}

// name fills in the addresses that places stand for, unless it lacks one.
func (d *directory) name(payments []chain.Payment, places []Places) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	var indexes [window]int
	for i := range payments {
		indexes[2*i], indexes[2*i+1] = places[i].indexes()
		if max(indexes[2*i], indexes[2*i+1]) >= d.addresses.len {
			return false
		}
	}
	d.prefetch(indexes[:2*len(payments)])
	for i := range payments {
		from, to := indexes[2*i], indexes[2*i+1]
		if from != absent {
			payments[i].From = *d.addresses.at(from)
		}
		if to != absent {
			payments[i].To = *d.addresses.at(to)
		}
	}
	return true
}

func (p Packer) nameLent(payments []chain.Payment, places []Places) bool {
	name := func(address *chain.Key, index int) bool {
		if index == absent {
			return true
		}
		if p.lent == nil || index >= p.lent.Len() {
			return false
		}
		var room [1]chain.Key
		*address = p.lent.addresses(room[:0], index, index+1)[0]
		return true
	}
	for i := range payments {
		if from, to := places[i].indexes(); !name(&payments[i].From, from) || !name(&payments[i].To, to) {
			return false
		}
	}
	return true
}
