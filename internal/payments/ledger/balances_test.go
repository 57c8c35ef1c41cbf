package ledger

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"harbor.example/kestrel/chain"
)

// A twin is balances beside the plain array that they must behave as.
type twin struct {
	*balances
	want []chain.Account
}

func newTwin(n int) *twin {
	w := &twin{balances: newBalances(column[chain.Account]{})}
	w.setLen(n)
	return w
}

func (w *twin) setLen(n int) {
	w.resize(n)
	w.want = append(w.want[:min(n, len(w.want))], make([]chain.Account, max(n-len(w.want), 0))...)
}

// stir uses tiny amounts, so that differences often come back to zero.
func (w *twin) stir(rng *rand.Rand) (deltas []delta) {
	gap := 1 << rng.IntN(12)
	for i := rng.IntN(gap); i < len(w.want); i += 1 + rng.IntN(gap) {
		deltas = append(deltas, delta{index: uint32(i), balance: 1, nonce: uint32(i % 2)})
	}
	w.moveEitherWay(rng, deltas)
	return deltas
}

func (w *twin) moveEitherWay(rng *rand.Rand, deltas []delta) {
	way := []direction{forward, backward}[rng.IntN(2)]
	for _, d := range deltas {
		if int(d.index) < len(w.want) {
			w.want[d.index].Balance += uint64(way) * d.balance
			w.want[d.index].Nonce += uint64(way) * uint64(d.nonce)
		}
	}
	w.move(deltas, way)
}

func (w *twin) agrees(rng *rand.Rand) bool {
	room := make([]chain.Account, 16<<rng.IntN(pageBits-3))
	for from := 0; from < len(w.want); {
		run := w.run(room, from)
		if len(run) == 0 || !slices.Equal(run, w.want[from:][:len(run)]) {
			return false
		}
		from += len(run)
	}
	index := rng.IntN(len(w.want))
	w.gather([]int{absent, index}, room)
	return w.len == len(w.want) && room[0] == chain.Account{} && room[1] == w.want[index]
}

func TestBalancesThatShareAnArrayBehaveAsCopies(t *testing.T) {
	packed := 0
	defer func() {
		if packed == 0 {
			t.Error("no differences were ever packed")
		}
	}()
	for seed := range uint64(12) {
		rng, most := rand.New(rand.NewPCG(seed, 3)), []int{40, 700, 3000}[seed%3]
		if seed == 0 {
			most = 5 * pageLen / 2
		}
		twins := []*twin{newTwin(most), newTwin(most), newTwin(1), newTwin(1)}
		var last []delta
		for step := range 300 {
			at := rng.IntN(len(twins))
			w, other := twins[at], twins[(at+1+rng.IntN(len(twins)-1))%len(twins)]
			switch rng.IntN(24) {
			case 0:
				*w = twin{other.clone(), slices.Clone(other.want)}
			case 1, 2:
				*w = twin{other.handOver(), slices.Clone(other.want)}
			case 3:
				twins[at] = newTwin(most)
			case 4, 5:
				w.setLen(1 + rng.IntN(most))
			case 6, 7:
				w.setLen(1 + rng.IntN(other.len))
				w.copyFrom(other.balances, func(i int) { w.want[i] = other.want[i] })
				if !slices.Equal(w.want, other.want[:w.len]) {
					t.Fatalf("seed %d, step %d: a change went unreported", seed, step)
				}
			case 8, 9, 10, 11:
				w.moveEitherWay(rng, last)
			default:
				last = w.stir(rng)
			}
			if w.own != nil && w.own.pages[0].packed != nil {
				packed++
			}
			if slices.ContainsFunc(twins, func(w *twin) bool { return !w.agrees(rng) }) {
				t.Fatalf("seed %d, step %d: balances differ from their model", seed, step)
			}
		}
	}
}

func TestBalancesThatShareAnArrayHaveOwnersOfTheirOwn(t *testing.T) {
	const most = 3 * pageLen / 2
	trunk := newTwin(most)
	head := &twin{trunk.handOver(), slices.Clone(trunk.want)}
	var owners sync.WaitGroup
	for seed, w := range []*twin{trunk, head} {
		owners.Go(func() {
			rng := rand.New(rand.NewPCG(uint64(seed), 4))
			for range 10 {
				still := &twin{w.clone(), slices.Clone(w.want)}
				w.setLen(most/2 + rng.IntN(most))
				for range 8 {
					w.stir(rng)
				}
				if !w.agrees(rng) || !still.agrees(rng) {
					t.Error("balances differ from their model")
				}
			}
		})
	}
	owners.Wait()
}

func TestDifferencesTakeMemoryOnlyWhileTheyAreNeeded(t *testing.T) {
	trunk := newTwin(pageLen)
	head := trunk.handOver()
	all := make([]delta, pageLen)
	for i := range all {
		all[i] = delta{index: uint32(i), balance: 7}
	}
	if head.move(all, forward); trunk.differing() != pageLen {
		t.Fatalf("%d accounts differ", trunk.differing())
	}
	trunk.move(all[1:], forward)
	for range 2 * trimEvery {
		head.move(nil, forward)
	}
	if slots := len(trunk.own.pages[0].keys); slots > 2*leastDifferences || trunk.differing() != 1 {
		t.Errorf("%d differences keep %d slots", trunk.differing(), slots)
	}
	if got := trunk.run(make([]chain.Account, 2), 0); got[0].Balance != 0 || got[1].Balance != 7 {
		t.Errorf("the trunk has %v", got)
	}

	head.clone()
	for limit := time.Now().Add(time.Minute); len(head.array.others) > 1; head.move(all[:1], forward) {
		if runtime.GC(); time.Now().After(limit) {
			t.Fatal("a copy that nobody can reach is still kept up")
		}
	}
	runtime.KeepAlive(trunk)
}

// A copy that is being saved falls ever further behind the head, a few accounts of each page at a time.
func TestTheDifferencesOfALargeLedgerArePackedAsTheyGrow(t *testing.T) {
	const differing, pages = pageLen / 4, 4
	var d differences
	d.cover(200_000_000)
	order, bytes := rand.New(rand.NewPCG(1, 2)).Perm(pages * pageLen)[:pages*differing], 0
	want := make([]chain.Account, pages*pageLen)
	for _, index := range order {
		want[index] = chain.Account{Balance: -uint64(index) - 1, Nonce: 1}
		d.add(index, want[index])
	}
	for i, p := range d.pages[:pages] {
		got := make([]chain.Account, pageLen)
		if d.addTo(got, i*pageLen); !slices.Equal(got, want[i*pageLen:][:pageLen]) {
			t.Fatalf("page %d is wrong", i)
		}
		if bytes += 18 * len(p.keys); p.packed != nil {
			bytes += int(unsafe.Sizeof(*p.packed)) + len(p.packed.amounts)
		}
	}
	if each := bytes / len(order); each > 15 {
		t.Errorf("a difference takes %d bytes", each)
	}
}

func TestAnyAmountCanBePacked(t *testing.T) {
	for shift := range 64 {
		for _, n := range []uint64{1 << shift, 1<<shift - 1, 1<<shift + 1} {
			for _, want := range []chain.Account{{Balance: n, Nonce: -n}, {Balance: -n, Nonce: n}} {
				if got, rest := readAmount(appendAmount(nil, want)); got != want || len(rest) > 0 {
					t.Fatalf("%v came back as %v", want, got)
				}
			}
		}
	}
}

func TestWideDifferencesAreSmallAndGoOnceTheyCancel(t *testing.T) {
	head, far := newTwin(pageLen), newTwin(pageLen)
	all := make([]delta, pageLen)
	for i := range all {
		all[i] = delta{index: uint32(i), balance: -uint64(50 * i), nonce: 3 | chain.UsedNoncesFlag>>flagShift}
	}
	far.move(all, forward)
	fetched := head.clone()
	fetched.copyFrom(far.balances, func(int) {})
	page := &fetched.own.pages[0]
	if len(page.keys) > 0 || len(page.packed.amounts) > 4*pageLen || fetched.clone().own.pages[0].packed != page.packed {
		t.Fatal("the differences are not packed, or not shared with a copy")
	}
	for some := range slices.Chunk(all, 100) {
		fetched.move(some, backward)
	}
	if page.packed != nil || fetched.differing() > 0 {
		t.Errorf("%d differences are left", fetched.differing())
	}
}
