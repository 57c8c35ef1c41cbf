package httpapi

import (
	"context"
	"maps"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/wait"
)

const (
	uptimeEvery = 5 * time.Second
	uptimeHours = 24
)

// An Uptime says for how long in the last day this node has watched a key, and for how much of that the key voted or could have.
type Uptime struct {
	UpMS      int64 `json:"up_ms"`
	WatchedMS int64 `json:"watched_ms"`
}

// Share is from 0 to 1.
func (u Uptime) Share() float64 { return float64(u.UpMS) / float64(max(u.WatchedMS, 1)) }

// uptimes holds each key's last hours of watching, in a ring. It counts samples, so no clock can skew it.
type uptimes struct {
	keys    map[chain.Key]*[uptimeHours]Uptime
	samples int
}

// sample forgets a key that has left, and passes over one that this node can't see.
func (u *uptimes) sample(set *Validators) {
	up, hidden := map[chain.Key]bool{}, map[chain.Key]bool{}
	for _, c := range set.Candidates {
		up[c.Key] = c.Able
	}
	for _, v := range set.Validators {
		if !v.Keyless {
			up[v.Key], hidden[v.Key] = v.Voting, v.OutOfSight
		}
	}
	if u.keys == nil {
		u.keys = map[chain.Key]*[uptimeHours]Uptime{}
	}
	maps.DeleteFunc(u.keys, func(key chain.Key, _ *[uptimeHours]Uptime) bool { _, stays := up[key]; return !stays })
	const perHour = int(time.Hour / uptimeEvery)
	for key, isUp := range up {
		if u.keys[key] == nil {
			u.keys[key] = new([uptimeHours]Uptime)
		}
		hour := &u.keys[key][u.samples/perHour%uptimeHours]
		if u.samples%perHour == 0 {
			*hour = Uptime{}
		}
		if !hidden[key] {
			hour.WatchedMS += uptimeEvery.Milliseconds()
		}
		if !hidden[key] && isUp {
			hour.UpMS += uptimeEvery.Milliseconds()
		}
	}
	u.samples++
}

func (u *uptimes) sums() map[chain.Key]Uptime {
	all := map[chain.Key]Uptime{}
	for key, hours := range u.keys {
		var sum Uptime
		for _, hour := range hours {
			sum = Uptime{sum.UpMS + hour.UpMS, sum.WatchedMS + hour.WatchedMS}
		}
		if sum.WatchedMS > 0 {
			all[key] = sum
		}
	}
	return all
}

// watchUptimes samples only while blocks come, since a node that hears none can't tell whose fault that is.
func (con *console) watchUptimes(ctx context.Context) {
	var seen uptimes
	for wait.For(ctx, uptimeEvery) == nil {
		if l, err := con.look(ctx); err == nil && l.overview.Ready && !l.overview.older(l.overview.HeadTime, l.overview.blockSilence()) {
			seen.sample(&l.validators)
			con.uptimes.Store(new(seen.sums()))
		}
	}
}
