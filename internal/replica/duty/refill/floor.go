package refill

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
)

const floorName = "kept"

// A floor says what a node has kept on purpose. It is what tells a hole from pruning, and from the gap that a snapshot leaves.
type floor struct {
	// height and seq are those of the oldest block and the oldest batch on disk.
	height chain.Height
	seq    uint64
	// shownAfter is the batch after which clients were shown everything.
	shownAfter uint64
}

func (f floor) encode(chainID chain.Hash) (data []byte) {
	for _, number := range []uint64{uint64(f.height), f.seq, f.shownAfter} {
		data = binary.BigEndian.AppendUint64(data, number)
	}
	return binary.BigEndian.AppendUint32(data, crc32.Update(disk.Label(chainID, floorName), crc32.IEEETable, data))
}

func (f floor) save(dir disk.Dir, chainID chain.Hash) error {
	return disk.UnlessFull(disk.Replace(dir, floorName, disk.Bytes(f.encode(chainID))))
}

// readFloor finds none if the file is missing or damaged.
func readFloor(dir disk.Dir, chainID chain.Hash) (f floor, found bool) {
	if names, _ := dir.List(); !slices.Contains(names, floorName) {
		return f, false
	}
	data, err := disk.ReadAll(dir, floorName)
	if err != nil || len(data) != len(f.encode(chainID)) {
		return f, false
	}
	f = floor{chain.Height(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[8:]), binary.BigEndian.Uint64(data[16:])}
	return f, slices.Equal(data, f.encode(chainID))
}
