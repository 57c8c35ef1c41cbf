package node

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/keys"
)

const lastResetName = "reset"

// A lastReset is kept beside the signing record, which bars the key from any lower fork.
// If a restore has lost that reset, and the node its data folder, nothing else can have the anchor pass it.
type lastReset struct {
	dir  disk.Dir
	kept *anchor.Reset
}

// openLastReset passes over one that is unreadable, damaged or another chain's, since the log nearly always has it too.
func openLastReset(dir disk.Dir, g *chain.Genesis) *lastReset {
	var found anchor.Reset
	last := &lastReset{dir: dir}
	if data, err := disk.ReadAll(dir, lastResetName); err == nil && codec.Decode(data, &found) == nil {
		if _, err := found.Check(g.ChainID(), g.Anchor, keys.Verifier{}); err == nil {
			last.kept = &found
		}
	}
	return last
}

// newerIn returns the log's last reset if that opens a higher fork, and otherwise nil.
func (l *lastReset) newerIn(log *anchor.Log) *anchor.Reset {
	if l.kept != nil && l.kept.Block.Fork >= log.Fork() {
		return nil
	}
	return log.LastReset()
}

// keepReset only warns of a full disk, since reading the log is what lets a node prune.
func (r *reader) keepReset(reset *anchor.Reset) {
	r.reset.kept = reset
	if err := disk.Replace(r.reset.dir, lastResetName, disk.Bytes(codec.Encode(reset))); err != nil {
		r.log.Warn("can't save the last reset beside the signing record", "cause", err)
	}
}

// lackedBy returns the page that shows the anchor the kept reset, or nil if the log has or has passed it.
func (l *lastReset) lackedBy(log *anchor.Log) *remote.HandBack {
	if l.kept == nil || !log.Lacks(l.kept) {
		return nil
	}
	return &remote.HandBack{Reset: l.kept, Lineage: log.Lineage()}
}
