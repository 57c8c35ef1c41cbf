package reclog_test

import (
	"testing"

	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/reclog"
)

func TestACutLogGoesOnFromWhereItWasCut(t *testing.T) {
	const records, segmentBytes = 20, 64
	name := reclog.Name{Log: "cut"}
	for kept := range byte(records + 1) {
		dir := disk.NewMemory()
		log := must.Get(reclog.Open(dir, name, segmentBytes, nil))
		for i := range byte(records) {
			must.Get(log.Append([]byte{i}))
		}
		must.Pass(t, log.Sync(), log.Close())
		must.Pass(t, reclog.CutShelved(dir, name, 1, func(record []byte) (bool, error) { return record[0] >= kept, nil }))

		for _, want := range []byte{kept, kept + 1} {
			var count byte
			log = must.Get(reclog.Open(dir, name, segmentBytes, func(_ reclog.Ref, record []byte) error {
				if record[0] == count {
					count++
				} else {
					t.Errorf("record %d is %d", count, record[0])
				}
				return nil
			}))
			if count != want {
				t.Fatalf("it has %d records, want %d", count, want)
			}
			must.Get(log.Append([]byte{count}))
			must.Pass(t, log.Sync(), log.Close())
		}
	}
}
