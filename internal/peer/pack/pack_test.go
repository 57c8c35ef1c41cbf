package pack

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"harbor.example/kestrel/chain"
)

// payment gives every fourth number the same tag.
func payment(n int) *chain.Payment {
	return &chain.Payment{Nonce: uint64(n), Signature: chain.Signature{24: byte(n / 4 * min(n%4, 1)), 25: byte(n % 4)}}
}

func TestUnpackRestoresTheBodyAndNamesAllThatNoPartHeld(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.SliceOf(rapid.IntRange(0, 200))
		var parts [][]byte
		var streamed []int
		for _, part := range rapid.SliceOfN(numbers, 0, 4).Draw(t, "parts") {
			var raw []byte
			for _, n := range part {
				raw = payment(n).Append(raw)
			}
			parts, streamed = append(parts, raw), append(streamed, part...)
		}
		var body []byte
		chosen := numbers.Draw(t, "batch")
		for _, n := range chosen {
			body = chain.AppendEntry(body, payment(n), n%3 > 0)
		}
		packed := Pack(body, parts)
		got, unsent, err := Unpack(packed, parts, len(chosen))
		if err != nil || !bytes.Equal(got, body) || len(packed) > MaxSize(len(chosen)) {
			t.Fatalf("%d packed bytes did not restore the body: %v", len(packed), err)
		}
		for i, n := range chosen {
			held, named := slices.Contains(streamed, n), slices.Contains(unsent, i)
			if (!held && !named) || (held && named && n%4 > 0) {
				t.Fatalf("payment %d: in a part %v, named as unsent %v", i, held, named)
			}
		}
	})
}

func FuzzUnpack(f *testing.F) {
	part := payment(2).Append(payment(1).Append(nil))
	f.Add(Pack(chain.AppendEntry(chain.AppendEntry(nil, payment(2), true), payment(3), false), [][]byte{part}), part, uint8(2))
	f.Fuzz(func(t *testing.T, packed, part []byte, count uint8) {
		if body, _, err := Unpack(packed, [][]byte{part}, int(count)); err == nil && len(body) != int(count)*chain.EntrySize {
			t.Fatalf("%d bytes for %d payments", len(body), count)
		}
	})
}
