// Package testnet reads the folder that `kestrel testnet` writes.
package testnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harbor.example/audit/spec"
)

// Net is a chain under audit, and how to reach it.
type Net struct {
	Anchor  struct{ Token string }
	Anchors []struct{ API, Home string }
	Nodes   []Node
	Wallets int
	Family  string
	Balance uint64       `json:",string"`
	Genesis spec.Genesis `json:"-"`
}

// Node is a validator or a follower. Address is where its peers dial.
type Node struct {
	API, Address string
	Key          spec.Hash
	Secret       spec.Secret `json:"-"`
}

// Home is the folder of node i.
func Home(dir string, i int) string { return filepath.Join(dir, fmt.Sprint("node", i)) }

// Read loads the manifest, the genesis file and every node's key.
func Read(dir string) (*Net, error) {
	text, err := os.ReadFile(filepath.Join(dir, "testnet.json"))
	if err != nil {
		return nil, err
	}
	var net Net
	if err := json.Unmarshal(text, &net); err != nil {
		return nil, fmt.Errorf("testnet.json: %w", err)
	}
	for i := range net.Nodes {
		if net.Nodes[i].Secret, err = ReadKey(Home(dir, i)); err != nil {
			return nil, err
		}
	}
	g := &net.Genesis
	g.Stakes = map[spec.Hash]uint64{}
	var validator spec.Hash
	return &net, readTOML(filepath.Join(dir, "genesis.toml"), map[string]any{
		"name": &g.Name, "time": &g.Time, "anchor": &g.Anchor, "epoch": &g.Epoch, "block_interval": &g.BlockInterval,
		"fee": &g.Fee, "fee_account": &g.FeeAccount, "max_validators": &g.MaxValidators, "max_batch": &g.MaxBatch,
		"order_table": &g.OrderTable, "ledger_root": &g.LedgerRoot, "key": &validator, "stake": func(stake uint64) { g.Stakes[validator] = stake },
	})
}

// ReadKey loads a home's key.
func ReadKey(home string) (spec.Secret, error) {
	var seed spec.Hash
	err := readTOML(filepath.Join(home, "key.toml"), map[string]any{"seed": &seed})
	return spec.NewSecret(seed), err
}

// readTOML reads only the plain `key = value` lines that kestrel writes. A
// misreading can't go unnoticed, because the chain ID would differ from the anchor's.
func readTOML(path string, fields map[string]any) error {
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		key, value, _ := strings.Cut(line, "=")
		if failed := assign(fields[strings.TrimSpace(key)], strings.Trim(value, " '\"\r\n")); failed != nil {
			err = errors.Join(err, fmt.Errorf("%s: %s: %w", path, key, failed))
		}
	}
	return err
}

func assign(field any, value string) (err error) {
	switch field := field.(type) {
	case *string:
		*field = value
	case *uint64:
		*field, err = strconv.ParseUint(value, 10, 64)
	case func(uint64):
		var n uint64
		err = assign(&n, value)
		field(n)
	case *time.Duration:
		*field, err = time.ParseDuration(value)
	case interface{ UnmarshalText([]byte) error }:
		err = field.UnmarshalText([]byte(value))
	}
	return err
}
