package server_test

import (
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/disk/disktest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/keys"
)

func TestAnAnchorNamesAnOldFileThatIsLostOrDamaged(t *testing.T) {
	const first = "anchor-000001.log"
	c, whole := anchortest.New(4, 4, time.Minute), disk.NewMemory()
	log := must.Get(reclog.Open(whole, reclog.Name{Chain: c.ID, Log: "anchor"}, 256<<10, nil))
	for _, entry := range anchortest.NewLife(c, chain.TimeOf(time.Now())).Run(150 * time.Minute) {
		must.Get(log.Append(codec.Encode(&entry)))
	}
	must.Pass(t, log.Sync())
	must.Pass(t, must.Get(authority.Load(c.Genesis, c.Anchor, keys.Verifier{}, whole)).Shelf().Check(func() error { return nil }))

	lost, damaged := whole.Clone(), whole.Clone()
	must.Pass(t, lost.Remove(first))
	disktest.Rewrite(t, damaged, first, func(data []byte) []byte { data[len(data)/2]++; return data })
	for _, dir := range []*disk.Memory{lost, damaged} {
		s := serveUnread(t, c, dir)
		for began := time.Now(); !strings.Contains(s.status().Damage, first); {
			if time.Since(began) > time.Minute {
				t.Fatalf("it says %+v", s.status())
			}
			time.Sleep(10 * time.Millisecond)
		}
		_, err := s.client.Terms(t.Context(), anchor.Question{Since: anchor.Prefix{Len: 400}})
		wantCode(t, err, api.CodeGone)
	}
}
