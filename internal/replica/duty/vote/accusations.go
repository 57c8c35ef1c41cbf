package vote

import (
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/bars"
	"harbor.example/kestrel/internal/replica/network"
)

// accusations bring proof of double signing to the validator's own node. It never sees
// what a copy of its key signs, and its operator is the one who can stop that.
type accusations struct {
	// newest has this node's last proof against each key, its own too.
	newest  map[chain.Key]chain.Equivocation
	forgers bars.List
	// postedAt is when it last sent the anchor those that its log lacks.
	postedAt chain.Time
}

// postEvery spares the anchor, since every node that has seen the votes posts them.
const postEvery = 5 * time.Second

func (v *Voter) accuse(proof chain.Equivocation) {
	if v.accusations.newest == nil {
		v.accusations.newest = map[chain.Key]chain.Equivocation{}
	}
	v.accusations.newest[proof.Validator] = proof
	v.Equivocations++
	v.Accuse(proof)
	if proof.Validator != v.Self {
		v.TellAccused(proof.Validator)
	}
}

// postEvidence has the anchor suspend each key that has signed twice.
func (v *Voter) postEvidence() {
	var unlogged []chain.Key
	for key, proof := range v.accusations.newest {
		if v.Anchor.AwaitsEvidence(&proof) {
			unlogged = append(unlogged, key)
		}
	}
	if len(unlogged) == 0 || !v.Clock.Every(&v.accusations.postedAt, postEvery) {
		return
	}
	slices.SortFunc(unlogged, chain.Key.Compare)
	for _, key := range unlogged {
		v.Request(anchor.Request{Need: anchor.NeedEvidence, Key: v.Self, Evidence: new(v.accusations.newest[key])})
	}
}

// TellAccused is for each new link too, since the copy may have had the link when it signed.
func (v *Voter) TellAccused(key chain.Key) {
	if proof, accused := v.accusations.newest[key]; accused && v.Anchor.Allows(release.Accusations) {
		v.Net.Send(key, wire.About((*wire.Accusation)(&proof)))
	}
}

// OnAccusation takes a peer's proof against this node's key.
func (v *Voter) OnAccusation(p *network.Peer, proof chain.Equivocation) {
	first := proof.First
	last, accused := v.accusations.newest[v.Self]
	if v.accusations.forgers.Has(v.Now(), p.Key) || (accused && first.Compare(last.First.Position) <= 0) {
		return
	}
	if proof.Validator != v.Self || !proof.Holds(v.ChainID, v.Verifier) {
		v.Net.Shun(p, &v.accusations.forgers, errors.New("an accusation that proves nothing"))
		return
	}
	v.Log.Error("this node's key has signed two values; find and stop the other process that has it", "at", first.Position, "told_by", p.Key)
	v.accuse(proof)
}
