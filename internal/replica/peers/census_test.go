package peers

import (
	"math/rand/v2"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
)

func tableOf(validators int) (*Table, *chain.Set) {
	var members []chain.Validator
	for i := range validators {
		members = append(members, chain.Validator{Key: keyAt(i), Stake: chain.Stake(1 + i)})
	}
	table, set := New(keyAt(0), new(alarm.Alarm), 1), chain.NewSet(members, validators)
	table.clock.Set(1_000_000)
	table.Follow(set)
	return table, set
}

func keyAt(i int) chain.Key { return chain.Key{1, byte(i), byte(i >> 8)} }

func TestACensusAgreesWithALookAtEveryPeer(t *testing.T) {
	table, set := tableOf(20)
	dice := rand.New(rand.NewPCG(1, 2))
	var members, all Census[chain.Height]
	var least chain.Height
	for range 2000 {
		for range []int{1, 3, changesKept, 2 * changesKept}[dice.IntN(4)] {
			switch key, height := keyAt(1+dice.IntN(24)), chain.Height(dice.IntN(9)); dice.IntN(5) {
			case 0:
				table.Up(key, false)
			case 1:
				table.Down(key)
			case 2:
				table.NoteVote(table.Get(key), chain.Position{Height: height})
			default:
				table.Hear(key, &wire.Status{Height: height})
			}
		}
		if dice.IntN(10) == 0 {
			least = chain.Height(dice.IntN(9))
		}
		match := func(p *Peer) bool { return p.Status.Height >= least }
		stake, some := chain.Stake(0), false
		for _, p := range table.Connected() {
			if match(p) {
				stake, some = stake+set.StakeOfKey(p.Key), true
			}
		}
		bySeat := table.StakeOf(set, func(p *Peer) bool { return p.Up && match(p) })
		if got := members.Stake(table, set, least, match); got != stake || bySeat != stake || all.Any(table, least, match) != some {
			t.Fatalf("it found %d, and by seat %d, want %d and %t", got, bySeat, stake, some)
		}
	}
}

func TestACensusLooksOnlyAtWhatChanged(t *testing.T) {
	table, _ := tableOf(1000)
	for i := 1; i < 1000; i++ {
		table.Up(keyAt(i), false)
	}
	var census Census[int]
	looks := 0
	match := func(*Peer) bool { looks++; return false }
	census.Any(table, 0, match)
	looks = 0
	table.Hear(keyAt(7), &wire.Status{})
	for range 10 {
		census.Any(table, 0, match)
	}
	if looks != 1 {
		t.Errorf("it took %d looks", looks)
	}
}

func TestRequestsWithNoSourceDoNotKeepWakingEachOther(t *testing.T) {
	table, _ := tableOf(500)
	for i := 1; i < 500; i++ {
		table.Up(keyAt(i), false)
	}
	var requests [2]Request
	pull := func(count int) {
		for i := range count {
			table.Pull(&requests[i], wire.Want{Kind: wire.WantEntries}, Sources{Claims: func(*Peer) bool { return false }})
		}
	}
	pull(1)
	table.clock.Set(table.clock.Now() + 3)
	for steps := 0; table.clock.Now() != alarm.Never; steps++ {
		if steps > 2 {
			t.Fatal("the node never rests")
		}
		pull(2)
		table.clock.Set(table.clock.Take())
	}
}
