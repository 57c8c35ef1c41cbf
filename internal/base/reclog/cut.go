package reclog

import (
	"errors"
	"slices"

	"harbor.example/kestrel/internal/base/disk"
)

// CutShelved ends a closed log before the first record, from a segment on, that isFirstGone picks.
// It works from the end, so a crash leaves a log that is whole as far as it goes.
func CutShelved(dir disk.Dir, name Name, from uint32, isFirstGone func(record []byte) (bool, error)) error {
	var cut Ref
	log, err := OpenShelved(dir, name, MaxRecord, from, func(ref Ref, record []byte) error {
		if cut != (Ref{}) {
			return nil
		}
		gone, err := isFirstGone(record)
		if gone {
			cut = ref
		}
		return err
	})
	if err != nil {
		return err
	}
	numbers, err := Numbers(dir, name.Log)
	if err = errors.Join(err, log.Close()); err != nil || cut == (Ref{}) {
		return err
	}
	for _, number := range slices.Backward(numbers) {
		if number <= cut.Segment {
			break
		}
		if err := dir.Remove(FileName(name.Log, number)); err != nil {
			return err
		}
	}
	file, err := dir.Open(FileName(name.Log, cut.Segment))
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(cut.Offset), file.Sync(), file.Close())
}
