package anchor

import "harbor.example/kestrel/chain"

// A Need is what a node can ask the anchor for.
type Need string

// NeedStart asks for the entry without which an unstarted key may not sign.
const NeedStart Need = "start"

// A Request is signed by the node's key, and so needs no token. It has no answer but what the log then shows.
type Request struct {
	Need      Need            `json:"need"`
	Key       chain.Key       `json:"key"`
	Signature chain.Signature `json:"signature"`
}

// Claim returns what the key signs.
func (r *Request) Claim(chainID chain.Hash) chain.Claim {
	digest := chain.Digest("kestrel/need-"+string(r.Need)+"/v1", []chain.Hash{chainID, chain.Hash(r.Key)})
	return chain.Claim{Key: r.Key, Digest: digest, Signature: r.Signature}
}

// Request returns a key's signed request.
func (l *Log) Request(need Need, key chain.Signer) Request {
	r := Request{Need: need, Key: key.Public()}
	r.Signature = key.Sign(r.Claim(l.chainID).Digest)
	return r
}
