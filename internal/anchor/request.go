package anchor

import "harbor.example/kestrel/chain"

// A Need is what a node can ask the anchor for.
type Need string

const (
	// NeedStart asks for the entry without which a key may not sign by its present record.
	NeedStart Need = "start"
	// NeedFork asks for a renewal, since the quorum needs validators that can't trust their signing records, or nobody supplies a batch.
	NeedFork Need = "fork"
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
	Signature chain.Signature `json:"signature"`
}

// Progress is how far a log has got. A request for a fork lapses when that changes, so it can't be saved up or replayed.
type Progress struct {
	Fork       chain.Fork `json:"fork"`
	Checkpoint chain.Hash `json:"checkpoint"`
}

// Progress returns the required fork and the checkpoint's hash.
func (l *Log) Progress() Progress {
	checkpoint := l.Checkpoint()
	return Progress{l.Fork(), checkpoint.Hash()}
}

// Claim returns what the key signs.
func (r *Request) Claim(chainID chain.Hash) chain.Claim {
	digest := chain.Digest("kestrel/need-"+string(r.Need)+"/v2", []chain.Hash{chainID, chain.Hash(r.Key), r.Checkpoint, r.Record, r.Listed}, uint64(r.Fork))
	return chain.Claim{Key: r.Key, Digest: digest, Signature: r.Signature}
}

// Request returns a key's signed request.
func (l *Log) Request(need Need, key chain.Signer, record chain.Hash) Request {
	r := Request{Need: need, Key: key.Public(), Record: record, Listed: l.ListedRecord(key.Public()), Progress: l.Progress()}
	r.Signature = key.Sign(r.Claim(l.chainID).Digest)
	return r
}
