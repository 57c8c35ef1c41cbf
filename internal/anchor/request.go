package anchor

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
)

// A Need is what a node can ask the anchor for.
type Need string

const (
	// NeedStart asks for the entry without which a key may not sign by its present record.
	NeedStart Need = "start"
	// NeedFork asks for a renewal, since the quorum needs validators that can't trust their signing records, or nobody supplies a batch.
	NeedFork Need = "fork"
	// NeedEcho asks for an entry that repeats a challenge, which the request holds in place of a record.
	NeedEcho Need = "echo"
	// NeedSupply asks the log to show the supply of the node's final ledger, by opening the escrow or settling its movements.
	NeedSupply Need = "supply"
	// NeedRevocation asks the log to keep the mark of an API key that the server has revoked. The request holds it in place of a record.
	NeedRevocation Need = "revocation"
	// NeedEvidence asks the log to keep proof that a validator has signed twice.
	NeedEvidence Need = "evidence"
)

// A Request is signed by the node's key, and so needs no token. It has no answer but what the log then shows.
type Request struct {
	Need Need      `json:"need"`
	Key  chain.Key `json:"key"`
	// Record names the node's signing record, and Listed the one that its log has for the key.
	// A request for a start lapses once the log lists another, so it can't be replayed.
	Record chain.Hash `json:"record"`
	Listed chain.Hash `json:"listed"`
	Progress
	Supply chain.Supply `json:"supply,omitzero"`
	// Evidence speaks for itself, so the signature does not cover it.
	Evidence  *chain.Equivocation `json:"evidence,omitempty"`
	Signature chain.Signature     `json:"signature"`
}

// Progress is how far the asker has seen the chain get. A request for a fork lapses once the log passes
// that, so it can't be saved up. Blocks that the asker knew of don't end it, since it may read of their proofs late.
type Progress struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
}

// Outdates reports that another fork is required, or that a later block is anchored.
func (l *Log) Outdates(p Progress) bool {
	return l.Fork() != p.Fork || l.Checkpoint().Height > p.Height
}

// Claim returns the check that the key made the request.
func (r *Request) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: r.Key, Digest: r.Statement(chainID).Digest(), Signature: r.Signature}
}

// Statement returns what the key signs.
func (r *Request) Statement(chainID chain.Hash) statement.Statement {
	said := statement.Of("kestrel/need-"+string(r.Need)+"/v2", []chain.Hash{chainID, chain.Hash(r.Key), r.Record, r.Listed}, uint64(r.Fork), uint64(r.Height))
	if r.Need == NeedSupply {
		return statement.Of("kestrel/told-supply/v1", []chain.Hash{said.Digest(), r.Supply.Root()})
	}
	return said
}

// Request returns that of a node with a head, unsigned. It counts the fork block as seen, since nodes that sit out sign that too.
func (l *Log) Request(need Need, key chain.Key, record chain.Hash, head chain.Height) Request {
	forkBlock, _ := l.ForkBlock(l.Fork())
	seen := Progress{l.Fork(), max(head, l.Checkpoint().Height, forkBlock.Height)}
	return Request{Need: need, Key: key, Record: record, Listed: l.ListedRecord(key), Progress: seen}
}
