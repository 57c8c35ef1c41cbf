package server_test

import (
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

func TestAnAnchorNamesAnOldFileThatIsLostOrDamaged(t *testing.T) {
	c := anchortest.New(4, 4, time.Minute)
	whole, _ := agedDisk(c)
	lost, damaged := whole.Clone(), withBadBit(t, whole)
	must.Pass(t, lost.Remove(firstFile))
	for _, dir := range []*disk.Memory{lost, damaged} {
		s := serveUnread(t, c, dir)
		for began := time.Now(); !strings.Contains(s.status().Damage, firstFile); {
			if time.Since(began) > time.Minute {
				t.Fatalf("it says %+v", s.status())
			}
			time.Sleep(10 * time.Millisecond)
		}
		_, err := s.client.Terms(t.Context(), anchor.Question{Since: anchor.Prefix{Len: 400}})
		wantCode(t, err, api.CodeGone)
	}
}

func TestARunningAnchorSoonNamesAnOldFileThatIsDeleted(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	c := anchortest.New(4, 4, time.Minute)
	dir, _ := agedDisk(c)
	s := serveUnread(t, c, dir)
	time.Sleep(time.Second) // its first check has passed that file
	must.Pass(t, dir.Remove(firstFile))
	for began := time.Now(); !strings.Contains(s.status().Damage, firstFile); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatalf("it says %+v", s.status())
		}
	}
}
