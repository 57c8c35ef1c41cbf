// Package scenario owns test runs on real processes: the TOML file that
// describes one, the faults that it applies from outside the nodes, and the
// report on what it expected. Packages load and check do the paying and judging.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

const (
	formatVersion = 1
)

// A Scenario is one file. See docs/scenarios.md for the meaning of each key.
type Scenario struct {
	Name        string  `toml:"-"`
	Version     int     `toml:"version"`
	Description string  `toml:"description"`
	Cluster     Cluster `toml:"cluster"`
	Load        Load    `toml:"load"`
	Payouts     Payouts `toml:"payouts"`
	Money       Money   `toml:"money"`
	Closing     Closing `toml:"closing"`
	Timeline    `toml:"timeline"`
	Expect      Expect `toml:"expect"`
}

// Cluster is the [cluster] table.
type Cluster struct {
	Validators    uint16            `toml:"validators"`
	Standby       uint16            `toml:"standby"`
	Anchors       uint8             `toml:"anchors"`
	Sites         Sites             `toml:"sites"`
	Uneven        bool              `toml:"uneven"`
	Cold          Nodes             `toml:"cold"`
	Wallets       int               `toml:"wallets"`
	Epoch         tomlfile.Duration `toml:"epoch"`
	BlockInterval tomlfile.Duration `toml:"block_interval"`
	MaxValidators int               `toml:"max_validators"`
	MaxBatch      int               `toml:"max_batch"`
	OrderTable    int               `toml:"order_table"`
	Relay         bool              `toml:"relay"`
	SnapshotEvery int64             `toml:"snapshot_every"`
	Retain        tomlfile.Size     `toml:"retain"`
	Cores         uint8             `toml:"cores"`
	LogLevel      string            `toml:"log_level"`
	Signers       bool              `toml:"signers"`
	// StandbyFor are validators. The first nodes with no stake are their standbys, in the same order.
	StandbyFor Nodes `toml:"standby_for"`
}

// Timeline is the [timeline] table.
type Timeline struct {
	Steps []Step `toml:"steps"`
}

// Read loads and checks a scenario file.
func Read(path string) (*Scenario, error) {
	text, err := tomlfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Parse(path, text)
}

// Parse decodes and checks the text of a scenario file.
func Parse(path string, text []byte) (*Scenario, error) {
	node := home.DefaultConfig()
	s := &Scenario{
		Name: strings.TrimSuffix(filepath.Base(path), ".toml"), Version: formatVersion,
		Cluster: Cluster{
			Validators: 4, Anchors: 1, Wallets: 10_000, MaxBatch: testnet.DefaultMaxBatch, Cores: 2,
			Epoch: tomlfile.Duration{Duration: 10 * time.Second}, BlockInterval: tomlfile.Duration{Duration: chain.DefaultBlockInterval},
			Relay: node.Anchor.Relay, SnapshotEvery: node.Storage.SnapshotEvery, Retain: node.Storage.Retain, LogLevel: node.Log.Level,
		},
		Load: Load{Rate: 200},
	}
	if err := tomlfile.Decode(path, text, s); err != nil {
		return nil, err
	}
	s.Load.WarmupRate = cmp.Or(s.Load.WarmupRate, s.Load.Rate)
	if err := s.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// SetPace takes another block interval than the file's.
func (s *Scenario) SetPace(interval time.Duration) error {
	s.Cluster.BlockInterval.Duration = interval
	return s.check()
}

func (s *Scenario) check() error {
	switch {
	case s.Version != formatVersion:
		return fmt.Errorf("version is %d, but this program reads version %d", s.Version, formatVersion)
	case s.Cluster.Cores == 0:
		return errors.New("cluster.cores must be at least 1")
	case s.Cluster.BlockInterval.Duration < 0 || s.Cluster.Epoch.Duration <= s.Cluster.BlockInterval.Duration:
		return errors.New("cluster.epoch must be longer than cluster.block_interval, and neither negative")
	case s.Cluster.StandbyFor.given() && (!s.Cluster.Signers || len(s.Cluster.StandbyFor.among(int(s.Cluster.Validators))) > int(s.Cluster.Standby)):
		return errors.New("cluster.standby_for needs cluster.signers, and a node in cluster.standby for each")
	case s.Closing.Kill.given() && (s.Closing.Within.Duration <= 0 || len(s.Closing.Kill.among(s.size())) == s.size()):
		return errors.New("closing needs within, and a node that it does not kill")
	case len(s.Steps) == 0:
		return errors.New("timeline.steps is empty; the load lasts until the last step")
	}
	if err := s.rules("checked").Check(s.size()); err != nil {
		return fmt.Errorf("cluster: %w", err)
	}
	err := errors.Join(
		devnet.CheckMembers(int(s.Cluster.Anchors)),
		s.Cluster.Sites.check(s.size(), int(s.Cluster.Anchors)),
		s.Load.check(s.Cluster.Wallets),
		s.Payouts.check(s),
		s.Cluster.StandbyFor.check("cluster.standby_for", int(s.Cluster.Validators)),
		s.Cluster.Cold.check("cluster.cold", s.size()),
		s.Closing.Kill.check("closing.kill", s.size()),
		s.Load.Nodes.check("load.nodes", s.size()),
		s.Expect.Voting.check("expect.voting", s.size()))
	if err != nil {
		return err
	}
	return s.checkSteps()
}

// size returns the number of nodes.
func (s *Scenario) size() int { return int(s.Cluster.Validators) + int(s.Cluster.Standby) }

// rules gives each seed its own keys and wallets.
func (s *Scenario) rules(seed string) testnet.Rules {
	c := &s.Cluster
	return testnet.Rules{
		Seed: seed, Family: "scenario-" + seed, Wallets: c.Wallets, Epoch: c.Epoch.Duration, BlockInterval: c.BlockInterval.Duration,
		MaxBatch: c.MaxBatch, OrderTable: c.OrderTable, MaxValidators: c.MaxValidators, Stakes: testnet.Stakes(int(c.Validators), c.Uneven),
	}
}

func (s *Scenario) nodeConfig() home.Config {
	config := home.DefaultConfig()
	config.Anchor.Relay, config.Log.Level = s.Cluster.Relay, s.Cluster.LogLevel
	config.Storage.SnapshotEvery, config.Storage.Retain = s.Cluster.SnapshotEvery, s.Cluster.Retain
	// Standby nodes are guests too, and must leave room for the eavesdropper.
	config.Limits.Guests += min(s.size(), chain.MaxSetSize)
	return config
}
