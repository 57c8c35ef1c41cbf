package follow

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/pool"
)

// former are the nodes that this one gave payments to, and gives them no more. They go on offering those, so they
// are owed each newer rival until its nonce is used. The node links to them only for that long.
type former struct {
	upstreams []chain.Validator
	// unnoted are the upstreams that the pool has yet to hear of, and misled the nodes that are owed a rival.
	unnoted []chain.Key
	misled  []chain.Validator
	looking bool
	// mark is the pool's at the last look, or 0 if every rival must be sent again.
	mark                 uint64
	lookedAt, repeatedAt chain.Time
}

func hasKey(key chain.Key) func(chain.Validator) bool {
	return func(v chain.Validator) bool { return v.Key == key }
}

func (f *former) add(u *upstream) {
	f.upstreams = append(slices.DeleteFunc(f.upstreams, hasKey(u.Key)), chain.Validator{Key: u.Key, Address: u.Address})
	f.unnoted, f.mark = append(f.unnoted, u.Key), 0
}

func (f *former) keepOnly(holders map[chain.Key]bool) {
	f.upstreams = slices.DeleteFunc(f.upstreams, func(v chain.Validator) bool { return !holders[v.Key] && !slices.Contains(f.unnoted, v.Key) })
}

func (f *former) linked(key chain.Key) {
	if slices.ContainsFunc(f.misled, hasKey(key)) {
		f.mark, f.lookedAt = 0, 0
	}
}

// correctFormer sends new rivals at the pace of beats, and repeats them all as a validator does its notices.
func (t *Tree) correctFormer() {
	f, newest := &t.former, t.cfg.Pool.Stats().NewestOffer
	if f.looking || (t.role == Member && len(f.upstreams) == 0) {
		return
	}
	if len(f.misled) > 0 && t.cfg.Clock.Every(&f.repeatedAt, pool.Patience) {
		f.mark = 0
	}
	if len(f.unnoted) == 0 && (f.mark >= newest || !t.cfg.Clock.Reached(f.lookedAt.Add(beatEvery))) {
		return
	}
	left, after := f.unnoted, f.mark
	f.looking, f.unnoted, f.mark, f.lookedAt = true, nil, newest, t.now()
	t.cfg.Jobs.Beside(func() func() {
		for _, key := range left {
			t.cfg.Pool.NoteLeft(key)
		}
		var holders map[chain.Key]bool
		if len(left) > 0 {
			holders = t.cfg.Pool.Holders()
		}
		owed := t.cfg.Pool.Corrections(after, postsHeld)
		return func() {
			f.looking = false
			if holders != nil {
				f.keepOnly(holders)
			}
			t.sendCorrections(owed)
		}
	})
}

// sendCorrections looks among the members too, since a node that has left the set handed payments to their owners.
func (t *Tree) sendCorrections(owed map[chain.Key][]byte) {
	f, nodes := &t.former, t.former.upstreams
	if t.role.Follows() && len(owed) > 0 {
		nodes = slices.Concat(t.cfg.Node.Members(), nodes)
	}
	f.misled = nil
	for _, v := range nodes {
		if rivals, misled := owed[v.Key]; misled && !t.IsUpstream(v.Key) && !t.liars.Has(t.now(), v.Key) {
			delete(owed, v.Key)
			f.misled = append(f.misled, v)
			t.sendWinners(v.Key, rivals)
			t.sendPosts(v.Key, rivals)
		}
	}
}
