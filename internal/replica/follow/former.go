package follow

import (
	"slices"
	"time"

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
	// unsure are the nodes that may have missed any rival, since they were just left or linked to again.
	unsure []chain.Key
	// mark is the pool's at the last look.
	mark     uint64
	lookedAt chain.Time
	// The misled nodes take turns to be sent every rival again. The next turn begins at repeatAt.
	nextTurn int
	repeatAt chain.Time
}

// repeatedAtOnce is how many rivals may be sent again in each Patience. A follower that its full link has
// cost some upstreams would otherwise keep that link full, with a copy of all rivals for each of them.
const repeatedAtOnce = 256

func hasKey(key chain.Key) func(chain.Validator) bool {
	return func(v chain.Validator) bool { return v.Key == key }
}

func (f *former) add(u *upstream) {
	f.upstreams = append(slices.DeleteFunc(f.upstreams, hasKey(u.Key)), chain.Validator{Key: u.Key, Address: u.Address})
	f.unnoted, f.unsure = append(f.unnoted, u.Key), append(f.unsure, u.Key)
}

func (f *former) keepOnly(holders map[chain.Key]bool) {
	f.upstreams = slices.DeleteFunc(f.upstreams, func(v chain.Validator) bool { return !holders[v.Key] && !slices.Contains(f.unnoted, v.Key) })
}

func (f *former) linked(key chain.Key) {
	if slices.ContainsFunc(f.misled, hasKey(key)) {
		f.unsure = append(f.unsure, key)
	}
}

// correctFormer sends new rivals at the pace of beats, and repeats them all as a validator does its notices.
func (t *Tree) correctFormer() {
	f, newest := &t.former, t.cfg.Pool.Stats().NewestOffer
	if f.looking || (t.role == Member && len(f.upstreams) == 0) {
		return
	}
	repeats := len(f.misled) > 0 && t.cfg.Clock.Reached(f.repeatAt)
	if !repeats && len(f.unsure) == 0 && (f.mark >= newest || !t.cfg.Clock.Reached(f.lookedAt.Add(beatEvery))) {
		return
	}
	left, unsure, after := f.unnoted, f.unsure, f.mark
	f.looking, f.unnoted, f.unsure, f.mark, f.lookedAt = true, nil, nil, newest, t.now()
	t.cfg.Jobs.Beside(func() func() {
		for _, key := range left {
			t.cfg.Pool.NoteLeft(key)
		}
		var holders map[chain.Key]bool
		if len(left) > 0 {
			holders = t.cfg.Pool.Holders()
		}
		var all map[chain.Key][]byte
		if repeats || len(unsure) > 0 {
			all = t.cfg.Pool.Corrections(0, postsHeld)
		}
		owed := t.cfg.Pool.Corrections(after, postsHeld)
		return func() {
			f.looking = false
			if holders != nil {
				f.keepOnly(holders)
			}
			t.findMisled(owed)
			if repeats {
				unsure = append(unsure, f.takeTurns(t.now(), all)...)
			}
			for _, v := range f.misled {
				rivals := owed[v.Key]
				if slices.Contains(unsure, v.Key) {
					rivals = all[v.Key]
				}
				t.Posts.sendWinners(v.Key, rivals)
				t.Posts.sendPosts(v.Key, rivals)
			}
		}
	})
}

// findMisled looks among the members too, since a node that has left the set handed payments to their owners.
func (t *Tree) findMisled(owed map[chain.Key][]byte) {
	f, nodes := &t.former, t.former.upstreams
	if t.role.Follows() && len(owed) > 0 {
		nodes = slices.Concat(t.cfg.Node.Members(), nodes)
	}
	f.misled = nil
	for _, v := range nodes {
		if _, misled := owed[v.Key]; misled && !t.IsUpstream(v.Key) && !t.liars.Has(t.now(), v.Key) && !slices.ContainsFunc(f.misled, hasKey(v.Key)) {
			f.misled = append(f.misled, v)
		}
	}
}

// takeTurns returns the nodes that are sent all their rivals again now.
func (f *former) takeTurns(now chain.Time, all map[chain.Key][]byte) (keys []chain.Key) {
	sent := 0
	for ; len(keys) < len(f.misled) && sent < repeatedAtOnce; f.nextTurn++ {
		key := f.misled[f.nextTurn%len(f.misled)].Key
		keys, sent = append(keys, key), sent+len(all[key])/chain.PaymentSize
	}
	f.repeatAt = now.Add(max(pool.Patience, pool.Patience*time.Duration(sent)/repeatedAtOnce))
	return keys
}
