package spec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	// Replays is the protocol from which the ledger keeps arrears.
	Replays = 8
	// ReturningHolders is that from which it keeps those that are open.
	ReturningHolders = 9
	// ReplayEntries begin a replay's batch, which may have LeastReplay others however small max_batch is.
	ReplayEntries, LeastReplay = 4, 20_000

	replayNonce = spareNonce + 3<<41
	// The arrears follow the fees and one flag. Their fork comes first, and whether they hold payments back is their last byte but one.
	arrearsAt, arrearsSize = 49, 194
	// So many are kept, unless the batch keeps the open ones. Those close with their last orphan, or in time.
	newestArrears, mostArrears, arrearsMillis = 8, 20, 70 * 60 * 1000
	tipAt, nextAt, firstRunAt                 = 40, 56, 80
	// Arrears whose first orphan is 0 stand for a census.
	firstOrphanAt, timeAt                  = 48, 168
	censusSize, mostCensuses, censusMillis = 24, 64, 3 * 3600 * 1000
	defaultNewAccounts                     = 1000
)

var arrearsKey, censusKey = RecordKeyOf(1<<32-1, 0, OrderKey{Number: 1}), RecordKeyOf(1<<32-1, 0, OrderKey{Number: 2})

// OfReplay says whether the entry is one of those that begin a replay's batch.
func (p Payment) OfReplay() bool { return p.Nonce>>41 == replayNonce>>41 }

// Replays says whether the batch is a replay's.
func (b Batch) Replays() bool { return len(b.Payments) >= ReplayEntries && b.Payments[0].OfReplay() }

// Signed returns the entries after those that begin a replay's batch.
func (b Batch) Signed() []Result {
	if b.Replays() {
		return b.Payments[ReplayEntries:]
	}
	return b.Payments
}

// An Instalment stands in a proposal for a replay's batch.
type Instalment struct {
	Fork      uint64 `json:"fork"`
	Tip       Tip    `json:"tip"`
	From      uint64 `json:"from"`
	Extends   bool   `json:"extends"`
	First     uint64 `json:"first"`
	Last      uint64 `json:"last"`
	GivesUp   bool   `json:"gives_up"`
	Allowance uint64 `json:"allowance"`
}

func (in *Instalment) hash() Hash {
	return H("kestrel/instalment/v1", []Hash{in.Tip.ID}, in.Fork, in.Tip.Seq, in.From, flag(in.Extends), in.First, in.Last, flag(in.GivesUp), in.Allowance)
}

// A Replay is the fields in the first entries of a batch.
type Replay []byte

// Replay reads a batch that Replays.
func (b Batch) Replay() (r Replay) {
	for _, entry := range b.Payments[:ReplayEntries] {
		r = append(r, entry.Signature[:]...)
	}
	return r
}

// Restate returns some rules with the batch's fees.
func (r Replay) Restate(rules Rules) Rules {
	rules.FeeAccount, rules.Fee, rules.OpeningFee = Hash(r), binary.BigEndian.Uint64(r[32:]), binary.BigEndian.Uint64(r[40:])
	return rules
}

// Forces says whether an entry may fail though it is covered.
func (r Replay) Forces() bool { return r[arrearsAt-1] == 1 }

// KeepsOpen says whether only arrears that are closed make room for the batch's.
func (r Replay) KeepsOpen() bool { return r[arrearsAt+arrearsSize] == 1 }

// Fork is the one that is owed.
func (r Replay) Fork() uint64 { return binary.BigEndian.Uint64(r[arrearsAt:]) }

func (l *Ledger) arrears() [][]byte {
	return slices.Collect(slices.Chunk(l.Records[arrearsKey], arrearsSize))
}

// Pauses says whether only a replay's batch may hold payments.
func (l *Ledger) Pauses() bool {
	return slices.ContainsFunc(l.arrears(), func(a []byte) bool { return a[arrearsSize-2] == 1 })
}

// BeginReplay notes the arrears of a batch that Replays. Its fees are the ledger's until EndReplay.
func (l *Ledger) BeginReplay(b Batch, seq uint64) (err error) {
	l.replay = b.Replay()
	for i, entry := range b.Payments[:ReplayEntries] {
		if entry.Payment != (Payment{Nonce: replayNonce + uint64(i), Reference: seq, Signature: entry.Signature}) || entry.Paid {
			err = errors.New("its first entries are malformed")
		}
	}
	its := l.replay[arrearsAt:][:arrearsSize]
	millis := binary.BigEndian.Uint64(its[timeAt:])
	if binary.BigEndian.Uint64(its[firstOrphanAt:]) == 0 {
		l.takeCensus(millis)
		return err
	}
	l.oldAccounts = len(l.Order)
	if censuses := l.censuses(millis); len(censuses) > 0 {
		l.oldAccounts = int(binary.BigEndian.Uint64(censuses[0][16:]))
	}
	all := append(slices.DeleteFunc(l.arrears(), func(a []byte) bool { return bytes.Equal(a[:8], its[:8]) }), its)
	slices.SortFunc(all, bytes.Compare)
	if !l.replay.KeepsOpen() {
		all = all[max(len(all)-newestArrears, 0):]
	} else if len(all) > mostArrears {
		closed := slices.IndexFunc(all, func(a []byte) bool { return !bytes.Equal(a, its) && !isOpen(a, millis) })
		if closed < 0 {
			return err
		}
		all = slices.Delete(all, closed, closed+1)
	}
	l.Records.set(arrearsKey, slices.Concat(all...))
	return err
}

func isOpen(arrears []byte, millis uint64) bool {
	number := func(at int) uint64 { return binary.BigEndian.Uint64(arrears[at:]) }
	return (number(nextAt) <= number(tipAt) || uint32(number(firstRunAt)) > 0) && millis < number(timeAt)+arrearsMillis
}

// censuses returns those that count at some time: each has a fork, a time and a number of accounts.
func (l *Ledger) censuses(millis uint64) [][]byte {
	all := slices.Collect(slices.Chunk(l.Records[censusKey], censusSize))
	return slices.DeleteFunc(all, func(c []byte) bool { return binary.BigEndian.Uint64(c[8:])+censusMillis <= millis })
}

func (l *Ledger) takeCensus(millis uint64) {
	note := slices.Concat(l.censuses(millis)...)
	for _, n := range []uint64{l.replay.Fork(), millis, uint64(len(l.Order))} {
		note = appendNumber(note, n, 8)
	}
	l.Records.set(censusKey, note[max(len(note)-mostCensuses*censusSize, 0):])
}

// opensAgain says whether an entry of this batch may pay the opening fee for an account that exists.
func (l *Ledger) opensAgain(payee Hash) bool {
	return l.replay != nil && l.Accounts[payee].Nonce == 0 && !isExit(payee) && slices.Contains(l.Order[l.oldAccounts:], payee)
}

// A restated batch is one whose fees were not those in force. hash is that of the amendments through its first.
type restated struct {
	seq    uint64
	change Result
	hash   Hash
}

// EndReplay lists the batch's fees among the amendments, unless they are those in force.
func (l *Ledger) EndReplay(g *Genesis, seq, millis uint64) {
	r, a := l.replay, &l.amended
	l.replay = nil
	if r.Restate(l.Rules(g)) == l.Rules(g) {
		return
	}
	inForce := cmp.Or(a.change, changeOfGenesis(l.Rules(g)))
	its := inForce
	copy(its.Signature[:], r[:arrearsAt-1])
	if a.restated.seq != seq-1 || a.restated.change != its {
		a.restated = restated{change: its, hash: amend(a.hash, its, seq-1, millis)}
	}
	a.restated.seq, a.hash = seq, amend(a.restated.hash, inForce, seq, millis)
}

func changeOfGenesis(r Rules) Result {
	packed := appendNumber(appendNumber(r.FeeAccount[:], r.Fee, 8), r.OpeningFee, 8)
	for _, n := range []uint64{defaultNewAccounts, r.MaxBatch, r.OrderTable, 0} {
		packed = appendNumber(packed, n, 4)
	}
	return Result{Payment: Payment{Nonce: firstChangeNonce, Signature: Signature(packed)}}
}

func isExit(address Hash) bool {
	return keyless(0xee, Hash(slices.Concat(address[4:], address[:4]))) == address
}
