// Package genesis owns the genesis file: the one thing that every node and wallet must trust.
package genesis

import (
	"fmt"
	"math"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
)

// maxBatchLimit holds two seconds at 500,000 payments a second, and keeps a batch under 170 MB.
const maxBatchLimit = 1 << 20

// maxOrderTable holds 20 minutes at over 800,000 orders a second, in about 30 GB.
const maxOrderTable = 1 << 30

const nfc = "NFC"

type genesisFile struct {
	Version       int                `toml:"version" comment:"A Kestrel chain's rules and first state. Changing anything but an address makes a different chain."`
	Name          string             `toml:"name"`
	NameForm      string             `toml:"name_form,omitempty" comment:"NFC: the name counts in that Unicode form, whichever this file is saved in."`
	Time          time.Time          `toml:"time" comment:"When the chain began."`
	Anchor        chain.Key          `toml:"anchor" comment:"The anchor's public key."`
	Epoch         tomlfile.Duration  `toml:"epoch" comment:"A registration posted in one epoch must be anchored by the end of the next."`
	BlockInterval tomlfile.Duration  `toml:"block_interval" comment:"The least time between fresh blocks."`
	Fee           uint64             `toml:"fee" comment:"What each payment pays to the fee account."`
	FeeAccount    chain.Key          `toml:"fee_account"`
	MaxValidators int                `toml:"max_validators" comment:"The set is this many of the largest stakes."`
	MaxBatch      int                `toml:"max_batch" comment:"The most payments in one batch."`
	OrderTable    int                `toml:"order_table,omitempty" comment:"How many orders the ledger remembers."`
	LedgerRoot    chain.Hash         `toml:"ledger_root" comment:"The Merkle root of the opening balances in the accounts file."`
	Validators    []genesisValidator `toml:"validators"`
}

type genesisValidator struct {
	Key     chain.Key   `toml:"key"`
	Stake   chain.Stake `toml:"stake"`
	Address string      `toml:"address"`
	// Hidden keeps an address that was left out by mistake from passing for none.
	Hidden bool `toml:"hidden,omitempty"`
}

// Marshal checks a genesis, and returns the text to save at path.
func Marshal(path string, g *chain.Genesis) ([]byte, error) {
	f := genesisFile{
		Version: tomlfile.Version, Name: g.Name, Time: time.UnixMilli(int64(g.Time)).UTC(), Anchor: g.Anchor,
		Epoch: tomlfile.Duration{Duration: g.Epoch}, BlockInterval: tomlfile.Duration{Duration: g.BlockInterval}, Fee: g.Fee, FeeAccount: g.FeeAccount,
		MaxValidators: g.MaxValidators, MaxBatch: g.MaxBatch, OrderTable: g.OrderTable, LedgerRoot: g.LedgerRoot,
	}
	for _, v := range g.Validators {
		f.Validators = append(f.Validators, genesisValidator{v.Key, v.Stake, v.Address, v.Address == ""})
	}
	// A name in another form is from a chain that began before names had one, and its bytes are in the chain ID.
	if norm.NFC.IsNormalString(g.Name) && !norm.NFD.IsNormalString(g.Name) {
		f.NameForm = nfc
	}
	return tomlfile.Marshal(path, &f)
}

// Read loads and checks a genesis file.
func Read(path string) (*chain.Genesis, error) {
	// Zero is valid for these two, so a missing one needs another mark.
	f := genesisFile{BlockInterval: tomlfile.Duration{Duration: -1}, Fee: math.MaxUint64}
	if err := tomlfile.Read(path, &f); err != nil {
		return nil, err
	}
	g := &chain.Genesis{
		Name: f.Name, Time: chain.TimeOf(f.Time), Anchor: f.Anchor,
		Epoch: f.Epoch.Duration, BlockInterval: f.BlockInterval.Duration, Fee: f.Fee, FeeAccount: f.FeeAccount,
		MaxValidators: f.MaxValidators, MaxBatch: f.MaxBatch, OrderTable: f.OrderTable, LedgerRoot: f.LedgerRoot,
	}
	for _, v := range f.Validators {
		g.Validators = append(g.Validators, chain.Validator{Key: v.Key, Stake: v.Stake, Address: v.Address})
	}
	return g, nil
}

func (f *genesisFile) Check(c *tomlfile.Checker) {
	c.Version(f.Version)
	c.That(f.Name != "", "name", "is missing")
	c.That(f.NameForm == "" || strings.EqualFold(f.NameForm, nfc), "name_form", "is %q; want %s or nothing", f.NameForm, nfc)
	if f.NameForm != "" {
		f.Name = norm.NFC.String(f.Name)
	}
	c.That(f.Time.Unix() >= 0, "time", "is missing or before 1970; want a time such as 2030-01-31T12:00:00Z")
	c.That(f.Time.Location() != time.Local, "time", "needs a zone, such as Z, or machines would disagree on it")
	c.Key("anchor", f.Anchor)
	tomlfile.Between(c, "epoch", f.Epoch.Duration, chain.MinEpoch, 365*24*time.Hour)
	c.That(f.BlockInterval.Duration >= 0 && f.BlockInterval.Duration <= chain.MaxBlockInterval, "block_interval", "is missing or out of range; want 0s to 1m")
	c.That(f.BlockInterval.Duration < f.Epoch.Duration, "block_interval", "must be shorter than the epoch, or no deadline could be met")
	c.That(f.Fee <= math.MaxInt64, "fee", "is missing or too large")
	c.Key("fee_account", f.FeeAccount)
	tomlfile.Between(c, "max_validators", f.MaxValidators, 1, chain.MaxSetSize)
	tomlfile.Between(c, "max_batch", f.MaxBatch, 1, maxBatchLimit)
	tomlfile.Between(c, "order_table", f.OrderTable, 0, maxOrderTable)
	c.That(!f.LedgerRoot.IsZero(), "ledger_root", "is missing; want 64 hex digits")
	c.That(len(f.Validators) > 0, "validators", "is missing; want at least one [[validators]] table")
	seen := map[chain.Key]bool{}
	for i, v := range f.Validators {
		row := fmt.Sprintf("validators[%d]", i)
		if v.Hidden && v.Address == "" {
			c.Distinct(row+".key", v.Key, seen)
		} else {
			c.Peer(row, v.Key, &f.Validators[i].Address, seen)
		}
		tomlfile.Between(c, row+".stake", v.Stake, 1, chain.MaxStake)
	}
}
