package spec

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"time"
)

// Genesis is what the genesis file says.
type Genesis struct {
	Name                           string
	Time                           time.Time
	Anchor, FeeAccount, LedgerRoot Hash
	Epoch, BlockInterval           time.Duration
	Fee, MaxValidators, MaxBatch   uint64
	OrderTable                     uint64
	Stakes                         map[Hash]uint64
}

func (g *Genesis) ChainID() Hash {
	all := SetOf(g.Stakes, uint64(len(g.Stakes)))
	id := H("kestrel/genesis/v1",
		[]Hash{sha256.Sum256([]byte(g.Name)), g.Anchor, g.FeeAccount, g.LedgerRoot, all.Hash()},
		uint64(g.Time.UnixMilli()), uint64(g.Epoch), uint64(g.BlockInterval), g.Fee, g.MaxValidators, g.MaxBatch)
	if g.OrderTable != 0 {
		return H("kestrel/genesis/orders/v1", []Hash{id}, g.OrderTable)
	}
	return id
}

// QueueLimit is how many of its clients' payments a node holds.
func (g *Genesis) QueueLimit() int { return min(max(8*int(g.MaxBatch), 1<<15), 1<<18) }

// Batch is the batch that the ledger starts with.
func (g *Genesis) Batch() BatchHeader {
	return BatchHeader{Parent: g.ChainID(), Time: uint64(g.Time.UnixMilli()), LedgerRoot: g.LedgerRoot}
}

// Header is the block at height 0.
func (g *Genesis) Header() Header {
	return Header{Parent: g.ChainID(), SetHash: SetOf(g.Stakes, g.MaxValidators).Hash(), Tip: Tip{ID: g.Batch().ID()}}
}

// Validator is a member of a Set.
type Validator struct {
	Key   Hash
	Stake uint64
}

// Set lists validators by falling stake and then rising key.
type Set []Validator

// SetOf gives the seats to the largest stakes.
func SetOf(stakes map[Hash]uint64, seats uint64) Set {
	var set Set
	for key, stake := range stakes {
		if stake > 0 {
			set = append(set, Validator{key, stake})
		}
	}
	slices.SortFunc(set, func(a, b Validator) int {
		return cmp.Or(cmp.Compare(b.Stake, a.Stake), bytes.Compare(a.Key[:], b.Key[:]))
	})
	return set[:min(uint64(len(set)), seats)]
}

func (s Set) Hash() (sum Hash) {
	for _, v := range s {
		sum = H("kestrel/set/v1", []Hash{sum, v.Key}, v.Stake)
	}
	return sum
}

func (s Set) Total() (total uint64) {
	for _, v := range s {
		total += v.Stake
	}
	return total
}

// Held is the stake of these keys.
func (s Set) Held(keys map[Hash]bool) (held uint64) {
	for _, v := range s {
		if keys[v.Key] {
			held += v.Stake
		}
	}
	return held
}

// Quorum says whether these keys hold more than two-thirds of the stake.
func (s Set) Quorum(keys map[Hash]bool) bool { return 3*s.Held(keys) > 2*s.Total() }

// Tip names the batch that a block's ledger ends with.
type Tip struct {
	ID  Hash   `json:"id"`
	Seq uint64 `json:"seq"`
}

// Header is a block as validators sign it.
type Header struct {
	Fork       uint64 `json:"fork"`
	Height     uint64 `json:"height"`
	Parent     Hash   `json:"parent"`
	Cursor     uint64 `json:"cursor"`
	CursorHash Hash   `json:"cursor_hash"`
	SetCursor  uint64 `json:"set_cursor"`
	SetHash    Hash   `json:"set_hash"`
	Tip        Tip    `json:"tip"`
	Carrying   bool   `json:"carrying"`
}

func (h Header) Hash() Hash {
	return H("kestrel/block/v1", []Hash{h.Parent, h.CursorHash, h.SetHash, h.Tip.ID},
		h.Fork, h.Height, h.Cursor, h.SetCursor, h.Tip.Seq, flag(h.Carrying))
}

// The steps of a round.
const (
	Propose = iota + 1
	Prevote
	Precommit
)

// Position is a place at which a validator may sign only one value.
type Position struct {
	Fork   uint64 `json:"fork"`
	Height uint64 `json:"height"`
	Round  uint64 `json:"round"`
	Step   uint64 `json:"step"`
}

// Vote is a prevote, a precommit or the signature of a proposal.
type Vote struct {
	Position
	Value     Hash      `json:"value"`
	Signature Signature `json:"signature"`
}

func (v Vote) Digest(chain Hash) Hash {
	return H("kestrel/vote/v1", []Hash{chain, v.Value}, v.Fork, v.Height, v.Round, v.Step)
}

// Certificate is a quorum's votes for one block.
type Certificate struct {
	Header     Header      `json:"header"`
	Round      uint64      `json:"round"`
	Step       uint64      `json:"step"`
	Signers    []int       `json:"signers"`
	Signatures []Signature `json:"signatures"`
}

// Vote is what each signer signed, without the signature.
func (c Certificate) Vote() Vote {
	return Vote{Position: Position{c.Header.Fork, c.Header.Height, c.Round, c.Step}, Value: c.Header.Hash()}
}

// Layout names bytes that travel in pieces.
type Layout struct {
	Root        Hash
	Count, Size uint64
}

// Proposal is a proposer's offer of a block.
type Proposal struct {
	Header     Header       `json:"header"`
	Round      uint64       `json:"round"`
	Batch      *BatchHeader `json:"batch"`
	Shards     Layout       `json:"shards"`
	Parts      []Layout     `json:"parts"`
	Instalment *Instalment  `json:"instalment"`
	Evidence   *Certificate `json:"evidence"`
	Signature  Signature    `json:"signature"`
}

// Vote is the proposal as a signature at the step Propose.
func (p Proposal) Vote() Vote {
	var batch, evidence, layouts Hash
	if p.Batch != nil {
		batch = p.Batch.ID()
	}
	if p.Evidence != nil {
		var signed []byte
		for _, signer := range p.Evidence.Signers {
			signed = append(signed, byte(signer>>8), byte(signer))
		}
		for _, signature := range p.Evidence.Signatures {
			signed = append(signed, signature[:]...)
		}
		evidence = H("kestrel/evidence/v1", []Hash{p.Evidence.Vote().Digest(Hash{}), sha256.Sum256(signed)}, uint64(len(p.Evidence.Signers)))
	}
	for _, layout := range append([]Layout{p.Shards}, p.Parts...) {
		layouts = H("kestrel/layout/v1", []Hash{layouts, layout.Root}, layout.Count, layout.Size)
	}
	if p.Instalment != nil {
		layouts = H("kestrel/layout/instalment/v1", []Hash{layouts, p.Instalment.hash()})
	}
	value := H("kestrel/proposal/v1", []Hash{p.Header.Hash(), batch, evidence, layouts})
	return Vote{Position{p.Header.Fork, p.Header.Height, p.Round, Propose}, value, p.Signature}
}
