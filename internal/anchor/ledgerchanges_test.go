package anchor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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
	told := log.ChangesForWallets()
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
			told := log.ChangesForWallets()
			for due := log.RulesDue(now); len(due) > 0; due = log.RulesDue(now) {
				c.Write(log, now, anchor.RuleStep{ID: due[0].ID}.Entry(anchor.RulesBegun))
			}
			if slices.ContainsFunc(log.RulesToCome(), func(e anchor.Enactment) bool { return e.Asked > 0 || e.Date <= now }) {
				t.Fatalf("seed %d, minute %d: a change waits past its date", seed, minute)
			}
			changes, begun := log.LedgerChanges()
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
	want, _ := log.LedgerChanges()
	if got, begun := joiner.LedgerChanges(); !slices.Equal(got, want) || begun != 2 {
		t.Errorf("got %+v, of which %d have begun; want %+v", got, begun, want)
	}
}

func TestAFeeThatIsBroughtForwardTooLateWaitsWithTheLedger(t *testing.T) {
	c, log := overtakingLog()
	held := c.Enact(log, start, chain.Settings{"fee": "2", "max_validators": "4"}, 0)
	c.Enact(log, start.Add(time.Minute), chain.Settings{"fee": "2"}, 0)
	if due := log.RulesDue(start.Add(time.Minute)); len(due) != 1 || due[0].ID != held {
		t.Errorf("%d changes are due, so a fee could begin that no batch makes", len(due))
	}
}
