package scenario

import (
	"cmp"
	"fmt"
	"time"

	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/testnet"
)

// Load is the [load] table. It sends the warm-up, then each of the phases, and then Rate until the last step.
type Load struct {
	Rate           int               `toml:"rate"`
	Warmup         tomlfile.Duration `toml:"warmup"`
	WarmupRate     int               `toml:"warmup_rate"`
	Phases         []Phase           `toml:"phases"`
	Nodes          Nodes             `toml:"nodes"`
	Senders        int               `toml:"senders"`
	OverdraftEvery int               `toml:"overdraft_every"`
	Orders         float64           `toml:"orders"`
	Transactions   float64           `toml:"transactions"`
	Grants         bool              `toml:"grants"`
	Whale          bool              `toml:"whale"`
	OneOpener      bool              `toml:"one_opener"`
	Crowd          bool              `toml:"crowd"`
	AnyOrder       bool              `toml:"any_order"`
	RetryRate      int               `toml:"retry_rate"`
	GiveUp         tomlfile.Duration `toml:"give_up"`
	Alone          int               `toml:"alone"`
	Abandon        int               `toml:"abandon"`
	Resend         uint32            `toml:"resend"`
	Respend        uint32            `toml:"respend"`
	Storm          uint32            `toml:"storm"`
}

// A Phase is one of load.phases.
type Phase struct {
	Rate        int               `toml:"rate"`
	For         tomlfile.Duration `toml:"for"`
	NewAccounts float64           `toml:"new_accounts"`
	// MinCommittedRate is an expectation of this phase alone.
	MinCommittedRate int `toml:"min_committed_rate"`
}

func (l *Load) check(wallets int) error {
	switch {
	case l.Rate < 1 || l.Rate > load.MaxRate:
		return fmt.Errorf("load.rate is %d; want 1 to %d", l.Rate, load.MaxRate)
	case l.Warmup.Duration < 0 || l.WarmupRate < 1 || l.WarmupRate > load.MaxRate:
		return fmt.Errorf("load.warmup must not be negative, and load.warmup_rate must be 1 to %d", load.MaxRate)
	}
	plan := l.plan(wallets)
	if err := cmp.Or(plan.Validate(), l.habits().CheckHabits()); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	return nil
}

// schedule lists every phase. The last has no end.
func (l *Load) schedule() (phases []Phase) {
	if l.Warmup.Duration > 0 {
		phases = append(phases, Phase{Rate: l.WarmupRate, For: l.Warmup})
	}
	return append(append(phases, l.Phases...), Phase{Rate: l.Rate})
}

// plan lacks only the seed and the family.
func (l *Load) plan(wallets int) load.Plan {
	plan := load.Plan{Wallets: wallets, Balance: testnet.Balance(wallets), Senders: l.Senders, OverdraftEvery: l.OverdraftEvery, Orders: l.Orders, Transactions: l.Transactions, Grants: l.Grants, Whale: l.Whale, OneOpener: l.OneOpener}
	for _, phase := range l.schedule() {
		plan.Phases = append(plan.Phases, load.Phase{Rate: phase.Rate, For: phase.For.Duration, NewAccounts: phase.NewAccounts})
	}
	plan.Phases[0].Warmup = l.Warmup.Duration > 0
	return plan
}

func (l *Load) habits() load.Habits {
	return load.Habits{AnyOrder: l.AnyOrder, RetryRate: l.RetryRate, GiveUp: l.GiveUp.Duration, Alone: l.Alone, Abandon: l.Abandon}
}

// volume returns the payments that are sent in so long, and the highest rate.
func (l *Load) volume(length time.Duration) (payments, peak float64) {
	for _, phase := range l.schedule() {
		lasts := min(cmp.Or(phase.For.Duration, length), length)
		length -= lasts
		payments += float64(phase.Rate) * lasts.Seconds()
		peak = max(peak, float64(phase.Rate))
	}
	return payments, peak
}
