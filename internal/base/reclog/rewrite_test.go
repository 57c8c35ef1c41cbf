package reclog

import (
	"errors"
	"syscall"
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
)

func TestALogGoesOnAfterABadSectorRefusesARewrite(t *testing.T) {
	dir, record := disk.NewMemory(), []byte("record")
	log := must.Get(Open(dir, Name{Log: "log"}, 1<<20, nil))
	ref := must.Get(log.Append(record))
	must.Pass(t, log.Sync())
	dir.SetHook(func(op disk.Op, _ string) error {
		if op == disk.Sync {
			return nil
		}
		return syscall.EIO
	})
	if err := log.Rewrite(ref, record); !errors.Is(err, syscall.EIO) {
		t.Errorf("the rewrite gave %v", err)
	}
	dir.SetHook(nil)
	_, err := log.Append(record)
	must.Pass(t, err, log.Sync())
}
