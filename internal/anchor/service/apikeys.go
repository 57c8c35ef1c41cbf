package service

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// RevokedAPIKeys returns the marks of those that any member has revoked.
func (d *Desk) RevokedAPIKeys() []chain.Hash {
	return d.authority.Log().RevokedAPIKeys(d.cfg.Genesis.Anchor)
}

// RequestRevocation returns this member's request to log one more.
func (v *View) RequestRevocation(mark chain.Hash) anchor.Request {
	r := anchor.Request{Need: anchor.NeedRevocation, Key: v.key.Public(), Record: mark}
	r.Signature = v.key.Sign(r.Claim(v.log.ChainID()).Digest)
	return r
}
