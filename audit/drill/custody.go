package drill

import (
	"context"
	"slices"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
	"harbor.example/audit/testnet"
)

// OfferCarries sends an anchor one carry again and again, with too few or wrong custodians, and last with a quorum.
// The log does not keep custodians, so only an offer shows the rule. The cluster must be closed.
func (c *Cluster) OfferCarries(ctx context.Context) (offers []record.Carry, err error) {
	log, err := c.newLog(time.Now().Add(-time.Minute))
	if err != nil {
		return nil, err
	}
	log.epoch(0)
	log.register(validators, 700, 0)
	log.epoch(1)
	log.epoch(2)
	anchor, err := c.anchorWith(ctx, "carry", log.entries)
	if err != nil {
		return nil, err
	}
	defer anchor.kill()
	if err := anchor.start(); err != nil {
		return nil, err
	}
	opening := log.ForkBlock(log.Terms)
	carry := opening
	carry.Height, carry.Parent, carry.Tip = opening.Height+1, opening.Hash(), spec.Tip{ID: spec.Hash{1}, Seq: 5}
	set := log.Set(carry.SetCursor)

	type proved struct {
		spec.Certificate
		Custodians []spec.Custodian `json:"custodians,omitempty"`
	}
	r := &recorder.Recorder{Net: c.Net}
	for _, custodians := range log.custodies(carry) {
		proof := []proved{{Certificate: log.certify(opening)}, {log.certify(carry), custodians}}
		code, err := r.Offer(ctx, "/v1/proofs", "", proof)
		if err != nil {
			return offers, err
		}
		offers = append(offers, record.Carry{Block: carry, Set: set, Custodians: custodians, Code: code})
	}
	return offers, nil
}

// custodies lists none, the most that are no quorum, those twice, all for a lower block, all for another fork, and the fewest that do.
func (l *madeLog) custodies(block spec.Header) [][]spec.Custodian {
	set := l.Set(block.SetCursor)
	words := func(fork, height uint64) (all []spec.Custodian) {
		for _, v := range set {
			word := spec.Custodian{Key: v.Key, Height: height}
			word.Signature = l.secret(v.Key).Sign(word.Digest(l.chain, fork))
			all = append(all, word)
		}
		return all
	}
	enough := 1
	for 3*set[:enough].Total() <= 2*set.Total() {
		enough++
	}
	good := words(block.Fork, block.Height)
	few := good[:enough-1]
	return [][]spec.Custodian{nil, few, slices.Concat(few, few), words(block.Fork, block.Height-1), words(block.Fork-1, block.Height), good[:enough]}
}

func (l *madeLog) certify(block spec.Header) spec.Certificate {
	c := spec.Certificate{Header: block, Step: spec.Precommit}
	for seat, v := range l.Set(block.SetCursor) {
		c.Signers = append(c.Signers, seat)
		c.Signatures = append(c.Signatures, l.secret(v.Key).Sign(c.Vote().Digest(l.chain)))
	}
	return c
}

func (l *madeLog) secret(key spec.Hash) spec.Secret {
	return l.net.Nodes[slices.IndexFunc(l.net.Nodes, func(n testnet.Node) bool { return n.Key == key })].Secret
}
