package coalition

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

// hoardKept is enough to reach back past the last checkpoint.
const hoardKept = 16

// certify adds the members' signatures to the honest votes for a round's block, if that makes a quorum.
func (c *Coalition) certify(h *height, r *round, step chain.Step) *chain.Certificate {
	header, known := h.blocks[r.block]
	if !known {
		return nil
	}
	cert := &chain.Certificate{Header: header, Round: r.number, Step: step}
	var signed chain.Stake
	for i, v := range h.Set.Members() {
		vote := r.votes[step][v.Key]
		if c.isMember(v.Key) {
			vote = c.sign(v.Key, cert.Ballot())
		}
		if vote.Value == r.block {
			cert.Signers, cert.Signatures = append(cert.Signers, uint16(i)), append(cert.Signatures, vote.Signature)
			signed += v.Stake
		}
	}
	if !h.Set.IsQuorum(signed) {
		return nil
	}
	c.hoard = append(c.hoard[max(len(c.hoard)+1-hoardKept, 0):], *cert)
	return cert
}

// showCertificate offers a quorum that no honest node may have. A node takes
// a commit only when it has asked, so a status goes too, to make it ask.
func (c *Coalition) showCertificate(h *height, r *round, step chain.Step, to []chain.Key) {
	cert := c.certify(h, r, step)
	if cert == nil {
		return
	}
	for _, key := range to {
		if c.rivals[key] != nil {
			c.shown[key] = cert
			m := &wire.Message{Status: c.statusFor(key, c.rivals[key].status)}
			if step == chain.Prevote {
				m.Valid = cert
			}
			for _, member := range c.membersIn(h.Set) {
				c.send(member, m, key)
			}
		}
	}
}

// unseenBy returns the certificate on offer to a node, while it would still be news there.
func (c *Coalition) unseenBy(key chain.Key) *chain.Certificate {
	cert, r := c.shown[key], c.rivals[key]
	if cert == nil || cert.Header.Fork != r.status.Fork || cert.Header.Height != r.status.Height+1 ||
		(cert.Step == chain.Prevote && r.status.Valid > uint64(cert.Round)) {
		return nil
	}
	return cert
}

func (c *Coalition) answerFromHoard(member, asker chain.Key, kind wire.Kind) {
	cert := c.unseenBy(asker)
	if cert == nil || (kind != wire.WantRound && kind != wire.WantCommits) {
		return
	}
	c.world.Played(shownHoard)
	if cert.Step == chain.Prevote {
		c.world.Send(member, asker, &wire.Message{Valid: cert})
	} else {
		c.world.Send(member, asker, &wire.Message{Commits: []chain.Certificate{*cert}})
	}
}
