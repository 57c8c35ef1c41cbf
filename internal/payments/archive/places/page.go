package places

import (
	"encoding/binary"
	"slices"
)

// A Form is how a page holds its slots.
type Form int

const (
	// Plain is pageSlots of them, in 16 bytes each.
	Plain Form = iota
	// Packed is their count in two bytes, and then as many as fit. Each is two varints: its key less
	// the one before, and its place, which is also less the one before if the key is the same.
	Packed
)

const countBytes = 2

// appendSlot takes the slot before it in the page, or zero for the first.
func (f Form) appendSlot(page []byte, before, s Slot) []byte {
	if f == Plain {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(page, s.Key), s.Place)
	}
	if s.Key == before.Key {
		s.Place -= before.Place
	}
	return binary.AppendUvarint(binary.AppendUvarint(page, s.Key-before.Key), s.Place)
}

func slotAt(plain []byte, i int) Slot {
	at := plain[i*slotBytes:][:slotBytes]
	return Slot{binary.BigEndian.Uint64(at), binary.BigEndian.Uint64(at[8:])}
}

// unpack appends the slots of a packed page, which has passed its checksum.
func unpack(slots []Slot, page []byte) []Slot {
	count, rest := int(binary.BigEndian.Uint16(page)), page[countBytes:]
	number := func() uint64 {
		value, n := binary.Uvarint(rest)
		rest = rest[max(n, 0):]
		return value
	}
	slots = slices.Grow(slots, count)
	var s Slot
	for range count {
		if step := number(); step > 0 {
			s = Slot{Key: s.Key + step}
		}
		s.Place += number()
		slots = append(slots, s)
	}
	return slots
}
