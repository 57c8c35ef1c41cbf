package replica

import (
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
)

// AnchorEntries takes a run of the anchor's log from the anchor itself.
func (r *Replica) AnchorEntries(entries []anchor.Entry) error {
	err := r.extendAnchorLog(entries)
	r.freshness.Refused(err)
	return err
}

// extendAnchorLog takes entries from the anchor or from a peer. Nothing else can start a reset.
func (r *Replica) extendAnchorLog(entries []anchor.Entry) error {
	added, err := r.anchor.Extend(r.cfg.Verifier, entries)
	if len(added) == 0 {
		return err
	}
	// This write is the switch. The lane puts it ahead of any signature for the new fork.
	r.run(Durable, "save the anchor's log", func() error {
		for i := range added {
			if _, err := r.anchorLog.Append(codec.Encode(&added[i])); err != nil {
				return err
			}
		}
		return r.anchorLog.Sync()
	}, nil)

	checkpoint := r.anchor.Checkpoint()
	switch {
	case !r.chainIsOpen():
	case r.anchor.Fork() > r.fork:
		r.reset()
	case checkpoint.Height > r.chain.Head().Height:
		r.jumpTo(checkpoint)
	default:
		r.requireOnChain(checkpoint)
	}
	return err
}
