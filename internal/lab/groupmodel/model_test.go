package groupmodel

import (
	"flag"
	"testing"

	"harbor.example/kestrel/internal/lab/slow"
)

var large = flag.Bool("large", false, "search the large worlds too, which takes ten minutes and about 4 GB")

// Budgets list commands, elections, foundings, rejoins, changes of roster and old disks.
var (
	cutShort      = world{machines: 3, seated: 3, budget: budget{0, 0, 3, 0, 0, 0}, stoppedClocks: true}
	oldDisk       = world{machines: 3, seated: 3, budget: budget{1, 0, 1, 0, 0, 1}, stoppedClocks: true}
	rejoining     = world{machines: 3, seated: 3, budget: budget{1, 0, 1, 1, 0, 1}, stoppedClocks: true, wipesOnly: true}
	shrinking     = world{machines: 3, seated: 3, budget: budget{0, 0, 2, 0, 2, 0}, stoppedClocks: true}
	growing       = world{machines: 3, seated: 1, budget: budget{0, 0, 1, 0, 2, 1}, withReaders: true, wipesOnly: true}
	staleMajority = world{machines: 3, seated: 3, budget: budget{1, 0, 1, 0, 0, 1}, withReaders: true, staleMajorities: true, wipesOnly: true}
	movedBack     = world{machines: 3, seated: 3, budget: budget{2, 1, 0, 0, 0, 1}, withReaders: true, staleMajorities: true, movesBack: true}
	movedAndAnew  = world{machines: 3, seated: 3, budget: budget{1, 0, 1, 0, 0, 1}, withReaders: true, staleMajorities: true, movesBack: true}

	publishing          = world{machines: 3, seated: 3, budget: budget{2, 2, 0, 0, 0, 0}, followersPublish: true}
	publishingAndAnew   = world{machines: 3, seated: 3, budget: budget{1, 1, 1, 0, 0, 1}, stoppedClocks: true, wipesOnly: true, followersPublish: true}
	publishingAndSeats  = world{machines: 4, seated: 3, budget: budget{1, 1, 0, 0, 1, 0}, followersPublish: true}
	publishingAmongFive = world{machines: 5, seated: 5, budget: budget{2, 1, 0, 0, 0, 0}, followersPublish: true}

	threeFoundings = world{machines: 3, seated: 3, budget: budget{1, 1, 3, 0, 0, 0}, stoppedClocks: true}
	growingTwice   = world{machines: 3, seated: 1, budget: budget{0, 0, 2, 0, 2, 1}, withReaders: true, wipesOnly: true}
	deposedTail    = world{machines: 3, seated: 3, budget: budget{2, 1, 1, 0, 0, 1}, withReaders: true, staleMajorities: true, wipesOnly: true}
)

func hold(t *testing.T, worlds map[string]world) {
	for name, w := range worlds {
		t.Run(name, func(t *testing.T) {
			s := explore(w)
			if t.Log(len(s.trails), "states"); s.broken != "" {
				t.Fatal(s.story())
			}
		})
	}
}

func fail(t *testing.T, worlds map[flaw]world) {
	for f, w := range worlds {
		t.Run(string(f), func(t *testing.T) {
			w.flaw = f
			s := explore(w)
			if s.broken == "" {
				t.Fatal("no promise was broken in", len(s.trails), "states")
			}
			t.Log(len(s.trails), "states:", s.story())
		})
	}
}

func TestTheRuleHoldsInSmallWorlds(t *testing.T) {
	slow.NeedsFaultsTag(t)
	hold(t, map[string]world{
		"foundings cut short": cutShort, "an old disk": oldDisk, "rejoining": rejoining,
		"shrinking": shrinking, "growing": growing, "a stale majority": staleMajority,
		"former machines": movedBack, "former machines found anew": movedAndAnew,
		"followers publish": publishing, "and a group forms anew": publishingAndAnew, "and the seats change": publishingAndSeats,
	})
}

func TestEachWeakerRuleBreaksAPromise(t *testing.T) {
	slow.NeedsFaultsTag(t)
	fail(t, map[flaw]world{
		oldDiskVotes: oldDisk, learnerEmptiesLog: rejoining, dropsTheTail: oldDisk,
		ranksByLength: cutShort, ranksWithoutGroup: cutShort, forgetsPromises: cutShort,
		growsUnheard:     growing,
		skipsTheRollCall: staleMajority, servesAnyGroup: staleMajority,
		trustsAWitness: movedBack, trustsOneThatRan: movedBack,
		publishesUnsynced: publishingAndAnew, publishesAmongAny: publishingAmongFive,
	})
}

func TestTheRuleHoldsInLargeWorlds(t *testing.T) {
	if !*large {
		t.Skip("needs -large")
	}
	fail(t, map[flaw]world{signsTheTailFirst: deposedTail, ranksWithoutSeats: growingTwice})
	hold(t, map[string]world{
		"three foundings":           threeFoundings,
		"an old disk and rejoining": {machines: 3, seated: 3, budget: budget{1, 1, 1, 1, 0, 1}, stoppedClocks: true},
		"an old disk and foundings": {machines: 3, seated: 3, budget: budget{0, 1, 2, 0, 0, 1}, stoppedClocks: true},
		"five members":              {machines: 5, seated: 5, budget: budget{1, 1, 1, 0, 0, 1}, stoppedClocks: true, wipesOnly: true},
		"five members found twice":  {machines: 5, seated: 5, budget: budget{0, 0, 2, 0, 0, 1}, stoppedClocks: true, wipesOnly: true},
		"rosters and elections":     {machines: 4, seated: 3, budget: budget{0, 1, 1, 0, 2, 0}, stoppedClocks: true},
		"rosters and foundings":     {machines: 4, seated: 3, budget: budget{0, 0, 2, 0, 2, 1}, stoppedClocks: true, wipesOnly: true},
		"rosters and validators":    {machines: 4, seated: 3, budget: budget{0, 0, 1, 0, 2, 1}, withReaders: true, wipesOnly: true},
		"a copy from before growth": {machines: 3, seated: 1, budget: budget{0, 0, 1, 0, 2, 1}, withReaders: true},
		"growing and founding":      growingTwice,
		"two stale majorities":      {machines: 3, seated: 3, budget: budget{1, 0, 2, 0, 0, 1}, withReaders: true, staleMajorities: true, wipesOnly: true},
		"a deposed leader's tail":   deposedTail,
	})
}
