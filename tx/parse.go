package tx

import (
	"fmt"
	"iter"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/manyhash"
)

// parsedTogether transactions fill the lanes of a hash, and stay in the nearest caches between their hashes.
const parsedTogether = 64

// Decode reads a transaction for a chain, and keeps the bytes. Each transaction has only one spelling.
func Decode(chainID chain.Hash, bytes []byte) (*Signed, error) {
	t, err := Parse(bytes)
	return t, t.checkChain(chainID, err)
}

// Parse is Decode for whatever chain the transaction names.
func Parse(bytes []byte) (t *Signed, err error) {
	ParseAll([][]byte{bytes}, func(_ int, parsed *Signed, fault error) { t, err = parsed, fault })
	return t, err
}

// DecodeAll is Decode for many, and about twice as fast. It tells what came of each in order.
func DecodeAll(chainID chain.Hash, all [][]byte, tell func(i int, t *Signed, err error)) {
	ParseAll(all, func(i int, t *Signed, err error) { tell(i, t, t.checkChain(chainID, err)) })
}

// ParseAll is DecodeAll for whatever chains the transactions name.
func ParseAll(all [][]byte, tell func(i int, t *Signed, err error)) {
	room, told := make([]parsing, min(len(all), parsedTogether)), 0
	sound, sums := make([]*parsing, 0, len(room)), make([]chain.Hash, len(room))
	for some := range slices.Chunk(all, parsedTogether) {
		sound = sound[:0]
		for i, bytes := range some {
			if room[i] = readFields(bytes); room[i].err == nil {
				sound = append(sound, &room[i])
			}
		}
		hashParts(sound, sums[:len(sound)])
		findKeys(sound)
		findIDs(sound, sums)
		for _, p := range room[:len(some)] {
			if p.err != nil {
				tell(told, nil, fmt.Errorf("%w: %w", ErrMalformed, p.err))
			} else {
				tell(told, p.Signed, nil)
			}
			told++
		}
	}
}

func (t *Signed) checkChain(chainID chain.Hash, err error) error {
	if err == nil && t.envelope.Chain != chainID {
		return fmt.Errorf("%w: it is for the chain %s, and this is %s", ErrMalformed, t.envelope.Chain, chainID)
	}
	return err
}

// A parsing is a transaction whose fields are read, and whose hashes are yet to be made.
type parsing struct {
	*Signed
	envelopeEnd, stepEnd int
	path                 []chain.Hash
	err                  error
}

func readFields(bytes []byte) (p parsing) {
	if len(bytes) > MaxBytes {
		return parsing{err: fmt.Errorf("it has %d bytes, over the limit of %d", len(bytes), MaxBytes)}
	}
	t := &Signed{bytes: bytes}
	t.envelope.Payer.Keyholders.Keys, t.step.Transfers, t.signatures = t.oneKey[:0], t.oneTransfer[:0], t.oneSignature[:0]
	r, e := &reader{rest: bytes}, &t.envelope
	r.envelope(e)
	if r.fail(e.check()); r.err != nil {
		return parsing{err: r.err}
	}
	p.Signed, p.envelopeEnd = t, len(bytes)-len(r.rest)
	t.number = r.step(&t.step)
	r.fail(t.step.check(e))
	p.stepEnd, p.path = len(bytes)-len(r.rest), make([]chain.Hash, chain.MerkleHeight(uint32(e.Steps)))
	for i := range p.path {
		p.path[i] = r.hash()
	}
	for _, a := range e.authorities() {
		t.signatures = r.signatures(t.signatures, a.Keyholders)
	}
	p.err = r.end()
	return p
}

// hashParts hashes each one's bytes and its envelope, and checks its step against the envelope's root.
func hashParts(all []*parsing, sums []chain.Hash) {
	hashEach(sums, "", func(i int) []byte { return all[i].bytes })
	for i, p := range all {
		p.digest = sums[i]
	}
	hashEach(sums, envelopeTag, func(i int) []byte { return all[i].bytes[:all[i].envelopeEnd] })
	for i, p := range all {
		p.hash = sums[i]
	}
	hashEach(sums, stepTag, func(i int) []byte { return all[i].bytes[all[i].envelopeEnd:all[i].stepEnd] })
	for i, p := range all {
		if root, _ := chain.MerkleRoot(sums[i], uint64(p.number), p.path); p.number >= p.envelope.Steps || root != p.envelope.Root {
			p.err = fmt.Errorf("step %d is not one of the envelope's", p.number)
		}
	}
}

// hashEach is tagged for many.
func hashEach(sums []chain.Hash, tag string, data func(i int) []byte) {
	manyhash.SumEach(sums, []byte(tag), data)
}

// alike yields the bounds of each stretch of items that are the same as its first.
func alike(n int, same func(first, other int) bool) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from, to := 0, 1; from < n; from, to = to, to+1 {
			for to < n && same(from, to) {
				to++
			}
			if !yield(from, to) {
				return
			}
		}
	}
}

func findKeys(all []*parsing) {
	var stamped []*parsing
	for i, key := range chain.SingleOrderKeys(len(all), func(i int) (chain.Key, *chain.Hash, uint64) {
		return all[i].envelope.keyPayer(), &all[i].envelope.ID, all[i].envelope.Date
	}) {
		p := all[i]
		if p.key, p.slot = key, key; !p.envelope.Made && !p.envelope.Lasting() {
			stamped = append(stamped, p)
		}
	}
	for i, key := range chain.SingleOrderKeys(len(stamped), func(i int) (chain.Key, *chain.Hash, uint64) {
		return stamped[i].envelope.keyPayer(), &stamped[i].envelope.ID, 0
	}) {
		stamped[i].slot = key
	}
}

func findIDs(all []*parsing, ids []chain.Hash) {
	for from, to := range alike(len(all), func(i, j int) bool { return all[i].envelope.Chain == all[j].envelope.Chain }) {
		chain.IDsOf(all[from].envelope.Chain, ids[from:to], func(i int) chain.Payment { return all[from+i].unsignedLead() })
	}
	for i, p := range all {
		p.id = ids[i]
	}
}
