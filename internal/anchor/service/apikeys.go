package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// RevokedAPIKeys returns the marks of those that any member has revoked. Until its group signs, this member's log may be an old copy.
func (d *Desk) RevokedAPIKeys() (marks []chain.Hash, isSigning bool) {
	return d.authority.Log().RevokedAPIKeys(d.cfg.Genesis.Anchor), d.isSigning()
}

// RequestRevocation returns this member's request to log one more.
func (v *View) RequestRevocation(mark chain.Hash) anchor.Request {
	r := anchor.Request{Need: anchor.NeedRevocation, Key: v.key.Public(), Record: mark}
	r.Signature = v.key.Sign(r.Claim(v.log.ChainID()).Digest)
	return r
}
