package server

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/disk"
)

func TestAMemberWarnsBeforeItsDiskIsFull(t *testing.T) {
	for room, warns := range map[disk.Room]bool{
		{Free: 60 << 20, Size: 64 << 20}: false, {Free: 6 << 20, Size: 64 << 20}: true,
		{Free: 50 << 30, Size: 1 << 40}: false, {Free: 2 << 30, Size: 1 << 40}: true,
	} {
		synctest.Test(t, func(t *testing.T) {
			c := anchortest.New(4, 8, testEpoch)
			r := &restart{T: t, Chain: c, cfg: configOf(c, disk.NewMemory())}
			r.cfg.Room = func() (disk.Room, error) { return room, nil }
			r.launch()
			r.signsAfter(inspectEvery, false)
			metrics := r.get("/metrics").Body.String()
			if slices.Contains(r.status().Group.Members[0].Warnings, api.DiskLow) != warns || strings.Contains(metrics, `{code="disk_low"} 1`) != warns {
				t.Errorf("with %+v, it should warn: %t", room, warns)
			}
			if !strings.Contains(metrics, "kestrel_anchor_disk_free_bytes") {
				t.Error("no metric has the room")
			}
		})
	}
}
