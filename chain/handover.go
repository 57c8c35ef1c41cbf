package chain

// A Handover passes the anchor's role from one key to the next. It names no place in the anchor's log, so one that
// a restore has lost comes out the same when it is written again.
type Handover struct {
	// Key is the next.
	Key Key `json:"key"`
	// Given is the signature of the key before, and Taken that of Key.
	Given Signature `json:"given"`
	Taken Signature `json:"taken"`
}

// handoverDigest covers every key so far, so the newest vouches for the whole line from genesis.
func handoverDigest(chainID Hash, earlier []Handover, next Key) Hash {
	digest := chainID
	for _, h := range append(earlier[:len(earlier):len(earlier)], Handover{Key: next}) {
		digest = Digest("kestrel/handover/v1", []Hash{digest, Hash(h.Key)})
	}
	return digest
}

// HandOver signs the one that follows some others.
func HandOver(chainID Hash, earlier []Handover, from, to Signer) Handover {
	digest := handoverDigest(chainID, earlier, to.Public())
	return Handover{to.Public(), from.Sign(digest), to.Sign(digest)}
}

// Follows reports that the hand-over comes after some others, which ended at a key.
func (h Handover) Follows(chainID Hash, earlier []Handover, from Key, v Verifier) bool {
	digest := handoverDigest(chainID, earlier, h.Key)
	return v.Verify(Claim{Key: from, Digest: digest, Signature: h.Given}) && v.Verify(Claim{Key: h.Key, Digest: digest, Signature: h.Taken})
}
