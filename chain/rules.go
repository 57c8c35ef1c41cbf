package chain

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// These bound the rules in a genesis file and in a change alike.
const (
	MinEpoch         = time.Second
	MaxBlockInterval = time.Minute
	// DefaultBlockInterval is under what a block takes across sites, and keeps a chain in one site to ten blocks a second.
	DefaultBlockInterval = 100 * time.Millisecond
	// DefaultSuspendAfter outlasts a reboot, and MinSuspendAfter a change of the anchor's leader.
	DefaultSuspendAfter = 5 * time.Minute
	MinSuspendAfter     = 20 * time.Second
	// DefaultCloseAfter leaves people a week to mend a chain, since nothing undoes a closing. MinCloseAfter is for tests.
	DefaultCloseAfter = 7 * 24 * time.Hour
	MinCloseAfter     = 10 * time.Second
)

// FirstProtocol is the protocol's version on a chain whose log names no other.
const FirstProtocol = 5

// maxNewEpoch is bounded because a mistake takes two epochs to undo, and no reset can come sooner.
const maxNewEpoch = 24 * time.Hour

// Rules are all that a running chain can change.
type Rules struct {
	LedgerRules
	BlockInterval time.Duration
	Epoch         time.Duration
	MaxValidators int
	Protocol      uint64
	AnchorKey     Key
	// Escrow has the anchor take deposits and claims. MaxOutflow is the most that it pays on claims in any hour.
	Escrow     bool
	MaxOutflow uint64
	// SuspendAfter is how long a validator may be unable to vote before the anchor suspends it. With 0 it suspends nobody.
	SuspendAfter time.Duration
	// CloseAfter is how long money may stand still before the anchor closes the chain, and pays out its escrow. With 0 it never does.
	CloseAfter time.Duration
}

// Rules returns those that the chain starts with.
func (g *Genesis) Rules() Rules {
	return Rules{
		LedgerRules: g.LedgerRules(), BlockInterval: g.BlockInterval, Epoch: g.Epoch,
		MaxValidators: g.MaxValidators, Protocol: FirstProtocol, AnchorKey: g.Anchor, SuspendAfter: DefaultSuspendAfter, CloseAfter: DefaultCloseAfter,
	}
}

// Settings give rules by name. The values are text, so a release can hash and show a rule that it does not know.
type Settings map[string]string

// ParseSettings reads words such as fee=2.
func ParseSettings(words []string) (Settings, error) {
	set := Settings{}
	for _, word := range words {
		name, value, found := strings.Cut(word, "=")
		if !found {
			return nil, fmt.Errorf("%.80q is not a rule with its value, such as fee=2", word)
		}
		if _, twice := set[name]; twice {
			return nil, fmt.Errorf("%.40q is given twice", name)
		}
		set[name] = value
	}
	return set, nil
}

// A rule is one field of some Rules.
type rule struct {
	name  string
	value func() string
	set   func(text string) error
}

const aNumber, aDuration, aKey = "a whole number", "a length of time, such as 500ms or 2m", "64 hex digits"

// These two lists are the one place where a release adds a kind of rule.
func (r *LedgerRules) list() []rule {
	return []rule{
		ruleFor("fee", &r.Fee, parseUint, aNumber),
		ruleFor("fee_account", &r.FeeAccount, parseKey, aKey),
		ruleFor("opening_fee", &r.OpeningFee, parseUint, aNumber),
		ruleFor("new_accounts", &r.NewAccounts, strconv.Atoi, aNumber),
		ruleFor("max_batch", &r.MaxBatch, strconv.Atoi, aNumber),
		ruleFor("order_table", &r.OrderTable, strconv.Atoi, aNumber),
	}
}

func (r *Rules) list() []rule {
	return append(r.LedgerRules.list(),
		ruleFor("block_interval", &r.BlockInterval, time.ParseDuration, aDuration),
		ruleFor("epoch", &r.Epoch, time.ParseDuration, aDuration),
		ruleFor("max_validators", &r.MaxValidators, strconv.Atoi, aNumber),
		ruleFor("protocol", &r.Protocol, parseUint, aNumber),
		ruleFor("anchor_key", &r.AnchorKey, parseKey, aKey),
		ruleFor("escrow", &r.Escrow, strconv.ParseBool, "true or false"),
		ruleFor("max_outflow", &r.MaxOutflow, parseUint, aNumber),
		ruleFor("suspend_after", &r.SuspendAfter, time.ParseDuration, aDuration),
		ruleFor("close_after", &r.CloseAfter, time.ParseDuration, aDuration),
	)
}

// IsLedgerRule reports whether a name is that of one of the LedgerRules.
func IsLedgerRule(name string) bool {
	return slices.ContainsFunc(new(LedgerRules).list(), func(r rule) bool { return r.name == name })
}

func ruleFor[V any](name string, field *V, parse func(string) (V, error), want string) rule {
	return rule{name, func() string { return fmt.Sprint(*field) }, func(text string) (err error) {
		if *field, err = parse(text); err != nil {
			return fmt.Errorf("%s is %.80q; want %s", name, text, want)
		}
		return nil
	}}
}

func parseUint(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) }

func parseKey(text string) (key Key, err error) {
	err = key.UnmarshalText([]byte(text))
	return key, err
}

// RuleNames lists the rules that this release knows, in the order to show them in.
func RuleNames() (names []string) {
	for _, rule := range new(Rules).list() {
		names = append(names, rule.name)
	}
	return names
}

// Settings returns every rule.
func (r Rules) Settings() Settings {
	all := Settings{}
	for _, rule := range r.list() {
		all[rule.name] = rule.value()
	}
	return all
}

// Since returns the rules that differ from those before.
func (r Rules) Since(before Rules) Settings {
	changed, was := r.Settings(), before.Settings()
	maps.DeleteFunc(changed, func(name, value string) bool { return was[name] == value })
	return changed
}

// With returns the rules after a change. It refuses, by name, any that the chain could not go on with.
func (r Rules) With(change Settings) (Rules, error) {
	next, err := r.Overlay(change)
	if err != nil {
		return r, err
	}
	return next, next.checkAfter(r)
}

// Overlay is With, and checks only the names and the form of the values.
func (r Rules) Overlay(change Settings) (Rules, error) {
	next := r
	known := next.list()
	for _, name := range slices.Sorted(maps.Keys(change)) {
		i := slices.IndexFunc(known, func(r rule) bool { return r.name == name })
		if i < 0 {
			return r, fmt.Errorf("there is no rule %.40q; the rules are %s", name, strings.Join(RuleNames(), ", "))
		}
		if err := known[i].set(change[name]); err != nil {
			return r, err
		}
	}
	return next, nil
}

func (r Rules) checkAfter(before Rules) error {
	if r.LedgerRules != before.LedgerRules {
		if err := r.Check(); err != nil {
			return err
		}
	}
	// A new interval begins at once, and a new epoch only after those that have been promised.
	switch shortestEpoch := min(r.Epoch, before.Epoch); {
	case r.Epoch < MinEpoch || r.Epoch > max(maxNewEpoch, before.Epoch):
		return fmt.Errorf("epoch is %s; want %s to %s", r.Epoch, MinEpoch, maxNewEpoch)
	case r.BlockInterval < 0 || r.BlockInterval > MaxBlockInterval:
		return fmt.Errorf("block_interval is %s; want 0s to %s", r.BlockInterval, MaxBlockInterval)
	case r.BlockInterval >= shortestEpoch:
		return fmt.Errorf("block_interval would be %s while an epoch is %s; it must be shorter, or no deadline could be met", r.BlockInterval, shortestEpoch)
	case r.Escrow && !before.Escrow && r.MaxOutflow == 0:
		return errors.New("escrow=true needs a max_outflow above 0, or no withdrawal could be claimed")
	case r.SuspendAfter != 0 && r.SuspendAfter < MinSuspendAfter:
		return fmt.Errorf("suspend_after is %s; want at least %s, or 0s to suspend nobody", r.SuspendAfter, MinSuspendAfter)
	case r.CloseAfter != 0 && r.CloseAfter < MinCloseAfter:
		return fmt.Errorf("close_after is %s; want at least %s, or 0s for a chain that never closes", r.CloseAfter, MinCloseAfter)
	case r.AnchorKey.Forgeable():
		return errors.New("anchor_key is one that anyone could sign for")
	}
	return errors.Join(
		ruleBetween("max_validators", r.MaxValidators, 1, MaxSetSize),
		ruleBetween("protocol", r.Protocol, before.Protocol, before.Protocol+1),
	)
}
