// Package testnet owns the making of a new chain for tests: its keys, stakes,
// opening balances, genesis file and homes.
package testnet

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

const (
	// MaxWallets is the most that a test chain may open with.
	MaxWallets = 1_000_000_000
	// EvenStake is each validator's stake when all are equal.
	EvenStake chain.Stake = 100
	// DefaultMaxBatch lets a one-second block hold 200,000 payments, and those that a reset kept waiting.
	DefaultMaxBatch = 1 << 19

	// DefaultMaxValidators is Harbor's set size.
	DefaultMaxValidators = 150

	fee = 1
)

// Balance returns what each of so many test wallets starts with. The sum must fit in 64 bits.
func Balance(wallets int) uint64 {
	switch {
	case wallets > 100_000_000:
		return 10_000_000_000
	case wallets > 10_000_000:
		return 100_000_000_000
	}
	return 1_000_000_000_000
}

// Rules are the choices that go into a genesis file.
type Rules struct {
	// Seed derives every key, so that separate machines make the same chain.
	// Without one the keys are random.
	Seed          string
	Wallets       int
	Family        string
	Epoch         time.Duration
	BlockInterval time.Duration
	MaxBatch      int
	OrderTable    int
	// MaxValidators of 0 means the default, or the number of Stakes if that is more.
	MaxValidators int
	// Stakes are those of the first nodes. The rest stand by.
	Stakes []chain.Stake
}

// An Endpoint is where a process listens, and where others reach it.
type Endpoint struct{ Listen, Public string }

// At returns an endpoint that is reached where it listens.
func At(address string) Endpoint { return Endpoint{address, address} }

// A Place holds a node's two endpoints.
type Place struct {
	Peers, API Endpoint
	// AnchorURL is set if the node has its own way to the anchor.
	AnchorURL string
	// Signer is where its signer listens, if it has one.
	Signer string
	// StandsByFor is the earlier node whose signer it shares, if any.
	StandsByFor *int
}

// A Node is one planned process.
type Node struct {
	Place
	Key   *keys.Private
	Stake chain.Stake
}

// A Plan is a whole cluster, before any of it is on disk.
type Plan struct {
	Rules
	// Anchor is the anchor's first member, and MoreAnchors are any others.
	Anchor      Endpoint
	MoreAnchors []Endpoint
	AnchorKey   *keys.Private
	Token       string
	Nodes       []Node
	// Progress, if not nil, is told how a long derivation of wallets goes.
	Progress io.Writer
	// Genesis has no ledger root until WriteAccounts has run.
	Genesis *chain.Genesis

	accountsPath   string
	accountsShared bool
}

// NewPlan makes the keys of a cluster with one node at each place.
func NewPlan(rules Rules, anchor Endpoint, places []Place) (*Plan, error) {
	if err := rules.Check(len(places)); err != nil {
		return nil, err
	}
	seed, born := rules.Seed, chain.Time(0) // machines that share a seed don't share a clock
	if seed == "" {
		seed, born = rand.Text(), chain.TimeOf(time.Now())
	}
	p := &Plan{Rules: rules, Anchor: anchor, AnchorKey: keys.FromSeed(derive(seed, "anchor")), Token: Token(seed)}
	p.Genesis = &chain.Genesis{
		Name: "kestrel-" + rules.Family, Time: born, Anchor: p.AnchorKey.Public(),
		Epoch: rules.Epoch, BlockInterval: rules.BlockInterval,
		Fee: fee, FeeAccount: keys.FromSeed(derive(seed, "fees")).Public(),
		MaxValidators: cmp.Or(rules.MaxValidators, max(DefaultMaxValidators, len(rules.Stakes))), MaxBatch: rules.MaxBatch,
		OrderTable: rules.OrderTable,
	}
	for i, place := range places {
		node := Node{Place: place, Key: NodeKey(seed, i)}
		if i < len(rules.Stakes) {
			node.Stake = rules.Stakes[i]
			p.Genesis.Validators = append(p.Genesis.Validators,
				chain.Validator{Key: node.Key.Public(), Stake: node.Stake, Address: place.Peers.Public})
		}
		p.Nodes = append(p.Nodes, node)
	}
	return p, nil
}

// Check finds what the genesis file's own checks would not, or only after the wallets were derived.
func (r Rules) Check(nodes int) error {
	switch {
	case len(r.Stakes) < 1 || len(r.Stakes) > nodes || nodes > chain.MaxSetSize:
		return fmt.Errorf("%d validators among %d nodes; want at least 1 validator and at most %d nodes", len(r.Stakes), nodes, chain.MaxSetSize)
	case r.Wallets < 1 || r.Wallets > MaxWallets:
		return fmt.Errorf("%d wallets; want 1 to %d", r.Wallets, MaxWallets)
	case r.Family == "":
		return errors.New("the wallets' family needs a name")
	}
	return nil
}

func derive(seed, role string) [32]byte {
	return sha256.Sum256([]byte("kestrel/testnet/" + role + "/" + seed))
}

// NodeKey returns the key of node i in a cluster made from seed.
func NodeKey(seed string, i int) *keys.Private {
	return keys.FromSeed(derive(seed, "node"+strconv.Itoa(i)))
}

// Token returns the anchor operator's token in a cluster made from seed.
func Token(seed string) string {
	secret := derive(seed, "token")
	return hex.EncodeToString(secret[:16])
}

// Stakes returns n stakes, largest first. Uneven ones fall with the square root
// of the rank: of 150, the largest is 12 times the smallest and 21 hold a third.
func Stakes(n int, uneven bool) []chain.Stake {
	stakes := make([]chain.Stake, max(n, 0))
	for i := range stakes {
		stakes[i] = EvenStake
		if uneven {
			// Square roots and division round alike on every processor.
			stakes[i] = chain.Stake(10_000 / math.Sqrt(float64(i+1)))
		}
	}
	return stakes
}
