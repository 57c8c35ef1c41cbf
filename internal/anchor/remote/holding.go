package remote

import (
	"context"
	"fmt"
	"net/http"

	"harbor.example/kestrel/chain"
)

// A Holding is a node's signed word that its copy of the log has Len entries, the last with this Hash.
type Holding struct {
	Reader chain.Key
	Len    uint64
	Hash   chain.Hash
	// Roll names the roll call that it answers, so that it can't be replayed at a later one.
	Roll      chain.Hash
	Signature chain.Signature
}

// Hold signs for a copy of the log, in answer to no roll call.
func Hold(chainID chain.Hash, reader chain.Signer, length uint64, hash chain.Hash) Holding {
	return Answer(chainID, reader, length, hash, chain.Hash{})
}

// Answer signs for a copy of the log as it was after the reader heard of a roll call.
func Answer(chainID chain.Hash, reader chain.Signer, length uint64, hash, roll chain.Hash) Holding {
	h := Holding{Reader: reader.Public(), Len: length, Hash: hash, Roll: roll}
	h.Signature = reader.Sign(h.Claim(chainID).Digest)
	return h
}

// Claim returns what the reader signed.
func (h *Holding) Claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: h.Reader, Signature: h.Signature, Digest: chain.Digest("kestrel/reader/v1", []chain.Hash{chainID, h.Hash, h.Roll}, h.Len)}
}

func (h *Holding) path() string {
	return fmt.Sprintf("/v1/log?from=%d&after=%s&reader=%s&roll=%s&signature=%x", h.Len, h.Hash, h.Reader, h.Roll, h.Signature)
}

// Follow is Entries for a node, whose newest summary stands for so many entries. It also answers the roll call of an anchor that has just started.
func (c *Client) Follow(ctx context.Context, h Holding, summarized uint64) (Page, error) {
	return c.page(ctx, fmt.Sprintf("%s&wait=%s&summary=%d", h.path(), pollWait, summarized))
}

// HandBack gives the anchor a page of its own log, after it has refused a Holding.
func (c *Client) HandBack(ctx context.Context, h Holding, page Page) (back HandedBack, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: h.path(), body: page, cbor: true}, &back)
	return back, err
}

// HandedBack answers POST /v1/log.
type HandedBack struct {
	// Entries is the length of the anchor's log now.
	Entries uint64 `json:"entries"`
}
