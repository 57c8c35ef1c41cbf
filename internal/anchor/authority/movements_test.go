package authority_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestMovementsAreListedOnceTheirGapIsFilled(t *testing.T) {
	c, _, load := histories()
	whole := load(disk.NewMemory(), 2, 0)
	whole.SetPeriod(anchor.Period{Batches: 1 << 40})
	const count = 9
	for n := range uint64(count) {
		m := chain.Movement{Kind: chain.MovementDeposit, To: chain.Key{1}, Amount: 10 + n, ID: fmt.Sprint("wire-", n), Placed: n, Reference: 7}
		if n == 0 {
			m = chain.Movement{Kind: chain.MovementOpening, Amount: 100}
		} else if n%3 == 0 {
			m = chain.Movement{Kind: chain.MovementClaim, To: chain.Key{2}, Amount: n}
		}
		must.Pass(t, whole.Apply(whole.Draft(chain.Time(2+n), anchor.EscrowStep{Movement: &m, Number: n}.Entry(), anchor.EscrowStep{Confirmed: n + 1}.Entry())))
	}
	must.Pass(t, whole.Apply(whole.Draft(20, anchor.EscrowStep{Settled: count}.Entry())))
	for range 3 {
		block := whole.Log().Child(whole.Log().Checkpoint(), 0)
		block.Tip.Seq += 10
		must.Pass(t, whole.Apply(whole.Draft(21, anchor.Entry{Proof: &block})))
	}
	entries, summary := whole.Log().Entries(0, int(whole.Log().Len())), whole.Log().Summarize(c.Anchor, anchor.Period{Batches: 5})
	want := must.Get(whole.Escrow.OldMovements(0, count))

	for _, held := range []int{2, 7} {
		dir := disk.NewMemory()
		a := must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, dir))
		must.Get(a.Direct().TakeBack(entries[:held]))
		must.Pass(t, a.Direct().SkipTo(summary))
		if _, err := a.Escrow.OldMovements(count-1, 1); !errors.Is(err, authority.ErrLost) {
			t.Fatalf("a movement in the gap gave %v", err)
		}
		unfilled := dir.Clone()
		for end := a.LostBefore(); end > 0; end = a.LostBefore() {
			must.Pass(t, a.Apply(must.Get(a.DraftRefill(22, entries[max(end, 3)-3:end]))))
		}
		// A power cut can lose the rows, and keep the refill.
		cut := dir.Clone()
		must.Pass(t, disk.Replace(cut, "movements", disk.Bytes(must.Get(disk.ReadAll(unfilled, "movements")))))
		for name, a := range map[string]*authority.Authority{"running": a, "restarted": load(dir.Clone(), 0, 0), "after a power cut": load(cut, 0, 0)} {
			if got, err := a.Escrow.OldMovements(0, count); len(want.Movements) != count || !reflect.DeepEqual(got, want) {
				t.Errorf("from %d entries, %s: got %+v, %v, want %+v", held, name, got, err, want)
			}
		}
	}
}
