package anchor_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

func overtakingLog() (*anchortest.Chain, *anchor.Log) {
	c := anchortest.New(1, 1, epoch)
	c.Genesis.FeeAccount, c.Genesis.MaxBatch = c.Key(9).Public(), 1000
	c.ID = c.Genesis.ChainID()
	log := begunLog(c)
	c.Write(log, start, anchor.Founding(release.Overtaking))
	return c, log
}

func TestWalletsAreToldNoFeeThatCanNeverApply(t *testing.T) {
	c, log := overtakingLog()
	c.Enact(log, start, chain.Settings{"fee": "90"}, 10*time.Minute)
	c.Enact(log, start, chain.Settings{"new_accounts": "2000"}, 11*time.Minute)
	c.Enact(log, start, chain.Settings{"fee": "1"}, time.Minute)
	told := log.Rulebook().ChangesForWallets()
	if len(told) != 3 || slices.ContainsFunc(told, func(change chain.LedgerChange) bool { return change.Rules.Fee != 1 }) {
		t.Errorf("wallets are told %+v", told)
	}
}

// Each seed enacts changes with any notices. The ledger must follow the rules in force by rising numbers, from a list that only grows.
func TestTheLedgersChangesBeginAtTheirOwnDates(t *testing.T) {
	for seed := range uint64(20) {
		c, log := overtakingLog()
		dice := rand.New(rand.NewPCG(seed, 0))
		var before []chain.LedgerChange
		var made uint64
		for minute := range 30 {
			now := start.Add(time.Duration(minute) * time.Minute)
			if name := []string{"fee", "opening_fee", "max_batch"}[dice.IntN(3)]; minute < 20 {
				c.Enact(log, now, chain.Settings{name: fmt.Sprint(1 + dice.IntN(3))}, time.Duration(dice.IntN(10))*time.Minute)
			}
			told := log.Rulebook().ChangesForWallets()
			for due := log.Rulebook().Due(now); len(due) > 0; due = log.Rulebook().Due(now) {
				c.Write(log, now, anchor.RuleStep{ID: due[0].ID}.Entry(anchor.RulesBegun))
			}
			if slices.ContainsFunc(log.Rulebook().ToCome(), func(e anchor.Enactment) bool { return e.Asked > 0 || e.Date <= now }) {
				t.Fatalf("seed %d, minute %d: a change waits past its date", seed, minute)
			}
			changes, begun := log.Rulebook().LedgerChanges()
			if !slices.Equal(changes[:len(before)], before) {
				t.Fatalf("seed %d, minute %d: %+v became %+v", seed, minute, before, changes)
			}
			if before = changes; begun == 0 {
				continue
			}
			last := changes[begun-1]
			if last.Rules != log.Rules().LedgerRules || last.Number < made || last.Date > now || !slices.Contains(told, last) {
				t.Fatalf("seed %d, minute %d: the ledger makes %+v after change %d, under %+v", seed, minute, last, made, log.Rules())
			}
			made = last.Number
		}
	}
}

func TestAnOvertakingOutlivesASummary(t *testing.T) {
	c, log := overtakingLog()
	c.Enact(log, start, chain.Settings{"fee": "90"}, time.Hour)
	c.ChangeRules(log, start, chain.Settings{"max_batch": "900"})
	for range 20 {
		c.Write(log, start, anchor.Entry{Proof: &c.Run(log, log.Checkpoint(), 0, 1)[0].Header})
	}
	joiner := anchor.NewLog(c.Genesis)
	must.Pass(t, joiner.StartFrom(log.Summarize(c.Anchor, tiny)))
	want, _ := log.Rulebook().LedgerChanges()
	if got, begun := joiner.Rulebook().LedgerChanges(); !slices.Equal(got, want) || begun != 2 {
		t.Errorf("got %+v, of which %d have begun; want %+v", got, begun, want)
	}
}

func TestAFeeThatIsBroughtForwardTooLateWaitsWithTheLedger(t *testing.T) {
	c, log := overtakingLog()
	held := c.Enact(log, start, chain.Settings{"fee": "2", "max_validators": "4"}, 0)
	c.Enact(log, start.Add(time.Minute), chain.Settings{"fee": "2"}, 0)
	if due := log.Rulebook().Due(start.Add(time.Minute)); len(due) != 1 || due[0].ID != held {
		t.Errorf("%d changes are due, so a fee could begin that no batch makes", len(due))
	}
}

// summarizedByTheReleaseBefore returns a log that starts from a summary without the fields which that release lacks.
func summarizedByTheReleaseBefore(t *testing.T, c *anchortest.Chain, log *anchor.Log, now chain.Time) *anchor.Log {
	for range 20 {
		c.Write(log, now, anchor.Entry{Proof: &c.Run(log, log.Checkpoint(), 0, 1)[0].Header})
	}
	summary := log.Summarize(c.Anchor, tiny)
	var fold map[string]cbor.RawMessage
	var enacted []map[string]cbor.RawMessage
	must.Pass(t, cbor.Unmarshal(summary.Fold, &fold))
	must.Pass(t, cbor.Unmarshal(fold["enacted"], &enacted))
	for _, e := range enacted {
		delete(e, "asked")
		delete(e, "mended_by")
	}
	fold["enacted"] = must.Get(cbor.Marshal(enacted))
	summary.Fold = must.Get(cbor.Marshal(fold))
	joiner := anchor.NewLog(c.Genesis)
	must.Pass(t, joiner.StartFrom(summary))
	must.Get(joiner.Extend(verifier, log.Entries(joiner.Len(), 1000)))
	return joiner
}

func logBeforeOvertaking() (*anchortest.Chain, *anchor.Log) {
	c, _ := overtakingLog()
	log := begunLog(c)
	c.Write(log, start, anchor.Founding(release.Overtaking-1))
	return c, log
}

func TestAMistakeWaitsForItsRepairAfterASummaryOfTheReleaseBefore(t *testing.T) {
	for repairsNotice, waits := range map[time.Duration]bool{0: true, 2 * time.Hour: true, 4 * time.Hour: false} {
		c, log := logBeforeOvertaking()
		c.Enact(log, start, chain.Settings{"fee": "50"}, 3*time.Hour)
		c.Enact(log, start.Add(time.Minute), chain.Settings{"max_batch": "900"}, 24*time.Hour)
		c.Enact(log, start.Add(2*time.Minute), chain.Settings{"fee": "1"}, repairsNotice)
		joiner, now := summarizedByTheReleaseBefore(t, c, log, start.Add(2*time.Hour)), start.Add(3*time.Hour)
		for name, reader := range map[string]*anchor.Log{"the entries": log, "the summary": joiner} {
			if _, date := reader.Rulebook().BeginsWith(reader.Rulebook().Due(now)[0], now); (date > now) != waits {
				t.Errorf("with a repair's notice of %s, by %s the mistake begins after %s", repairsNotice, name, date.Sub(start))
			}
		}
	}
}

// Each seed enacts changes before that summary, and more after the switch. In every other, the leader has started from the summary.
func TestASummaryOfTheReleaseBeforeGivesWalletsTheSameChanges(t *testing.T) {
	for seed := range uint64(60) {
		c, log := logBeforeOvertaking()
		dice := rand.New(rand.NewPCG(seed, 0))
		var joiner *anchor.Log
		for minute := range 30 {
			now := start.Add(time.Duration(minute) * time.Minute)
			if minute == 8 {
				joiner = summarizedByTheReleaseBefore(t, c, log, now)
			} else if minute == 9 {
				c.ChangeRules(log, now, chain.Settings{"protocol": fmt.Sprint(release.Overtaking)})
			} else if minute < 14 {
				name := []string{"fee", "opening_fee", "max_batch"}[dice.IntN(3)]
				c.Enact(log, now, chain.Settings{name: fmt.Sprint(1 + dice.IntN(3))}, time.Duration(dice.IntN(4)*dice.IntN(5))*time.Minute)
			}
			told := log.Rulebook().ChangesForWallets()
			for due := log.Rulebook().Due(now); len(due) > 0; due = log.Rulebook().Due(now) {
				leader := []*anchor.Log{log, cmp.Or(joiner, log)}[seed%2]
				must.Get(leader.Extend(verifier, log.Entries(leader.Len(), 1000)))
				run, date := leader.Rulebook().BeginsWith(due[0], now)
				if date > now {
					break
				}
				for _, e := range run {
					c.Write(log, now, anchor.RuleStep{ID: e.ID}.Entry(anchor.RulesBegun))
				}
			}
			if changes, begun := log.Rulebook().LedgerChanges(); begun > 0 && !slices.Contains(told, changes[begun-1]) {
				t.Fatalf("seed %d, minute %d: wallets were not told of %+v", seed, minute, changes[begun-1])
			}
			if joiner == nil {
				continue
			}
			must.Get(joiner.Extend(verifier, log.Entries(joiner.Len(), 1000)))
			if got, want := joiner.Rulebook().ChangesForWallets(), log.Rulebook().ChangesForWallets(); !slices.Equal(got, want) {
				t.Fatalf("seed %d, minute %d: by the summary %+v, and by the entries %+v", seed, minute, got, want)
			}
			_, got := joiner.Rulebook().LedgerChanges()
			if _, want := log.Rulebook().LedgerChanges(); got != want {
				t.Fatalf("seed %d, minute %d: by the summary %d have begun, and by the entries %d", seed, minute, got, want)
			}
		}
	}
}
