package sharedlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestWritersTakeTurnsThroughReplacements(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			log, last := New[int](path), 0
			for range 10 {
				unlock := must.Get(log.Lock(t.Context()))
				records, _, err := log.Read()
				must.Do(err)
				if last = slices.Max(append(records, last)) + 1; last%7 == 0 {
					must.Do(log.Replace([]int{last}))
				} else {
					must.Do(log.Append(last))
				}
				unlock()
			}
		})
	}
	writers.Wait()
	if got, anew, err := New[int](path).Read(); err != nil || !anew || !slices.Equal(got, []int{35, 36, 37, 38, 39, 40}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestACutWriteIsDroppedAndAFlippedBitIsNot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	log := New[string](path)
	must.Pass(t, log.Append("first"))
	whole := int(log.end)
	must.Pass(t, log.Append("a long second record"))
	sound := must.Get(os.ReadFile(path))
	for cut := whole; cut < len(sound); cut++ {
		must.Pass(t, os.WriteFile(path, sound[:cut], 0o600))
		log := New[string](path)
		_, _, err := log.Read()
		must.Pass(t, errors.Join(err, log.Append("x")))
		if got, _, err := New[string](path).Read(); err != nil || !slices.Equal(got, []string{"first", "x"}) {
			t.Fatalf("cut at %d: got %q, %v", cut, got, err)
		}
	}
	for bit := range 8 * len(sound) {
		spoiled := slices.Clone(sound)
		spoiled[bit/8] ^= 1 << (bit % 8)
		must.Pass(t, os.WriteFile(path, spoiled, 0o600))
		if got, _, err := New[string](path).Read(); !errors.Is(err, ErrDamaged) && !slices.Equal(got, []string{"first", "a long second record"}) {
			t.Fatalf("%q gave %q, %v", spoiled, got, err)
		}
	}
}

func TestVersion1IsReadAndThenRewritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	must.Pass(t, os.WriteFile(path, []byte("kestrel records v1 AB\n83dcefb7 1\n"), 0o600))
	log := New[int](path)
	_, _, err := log.Read()
	must.Pass(t, err, log.Append(2), log.Append(3))
	if got, _, err := New[int](path).Read(); err != nil || !slices.Equal(got, []int{1, 2, 3}) || headingOfVersion1.Match(log.heading) {
		t.Errorf("got %v, %v under %q", got, err, log.heading)
	}
}

func TestLinesFromElsewhereAreDamage(t *testing.T) {
	dir := t.TempDir()
	write := func(name string) [][]byte {
		must.Pass(t, New[int](filepath.Join(dir, name)).Replace([]int{1, 2, 3}))
		return slices.Collect(bytes.Lines(must.Get(os.ReadFile(filepath.Join(dir, name)))))
	}
	other, earlier, own := write("other"), write("log"), write("log")
	for _, lines := range [][][]byte{other, other[:1], {own[0], earlier[1]}, {own[0], own[2], own[1]}, {own[0], own[1], own[3]}} {
		must.Pass(t, os.WriteFile(filepath.Join(dir, "log"), slices.Concat(lines...), 0o600))
		if got, _, err := New[int](filepath.Join(dir, "log")).Read(); !errors.Is(err, ErrDamaged) {
			t.Errorf("%q gave %v, %v", lines, got, err)
		}
	}
}
