package disk

// vastRoom is more than any process fills. Sums of it can't overflow, and JavaScript reads it exactly.
const vastRoom = 1 << 52

// Room is that of a volume, in bytes.
type Room struct{ Free, Size int64 }

// roomIn takes a volume's own count of its blocks. One with no fixed size, such as elastic NFS or a FUSE mount,
// gives no blocks or more bytes than an int64 holds. Neither may pass for full, since a full node deletes history.
func roomIn(freeBlocks, blocks, blockBytes uint64) Room {
	if blocks == 0 || blockBytes == 0 {
		return Room{Free: vastRoom, Size: vastRoom}
	}
	bytes := func(blocks uint64) int64 { return int64(min(blocks, vastRoom/blockBytes) * blockBytes) }
	return Room{Free: bytes(freeBlocks), Size: bytes(blocks)}
}
