package disk

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"syscall"
	"unsafe"
)

const (
	// blockBytes is what direct writes are aligned to, in the file and in memory.
	blockBytes = 4096
	// leastDirect is the smallest write that repays a wait for the disk.
	leastDirect = 256 << 10
	stageBytes  = 2 << 20
)

// stages are aligned buffers that direct writes are copied through.
var stages = sync.Pool{New: func() any {
	room := make([]byte, stageBytes+blockBytes)
	return (*[stageBytes]byte)(room[-uintptr(unsafe.Pointer(&room[0]))%blockBytes:])
}}

// WriteAt sends the whole blocks of a large append past the page cache. They are synced soon and seldom read,
// and finding fresh pages for them costs the kernel more than the write does (journal/cpu-per-payment.md).
// Like any write, it is durable only after Sync.
func (f osFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) < leastDirect {
		return f.File.WriteAt(data, offset)
	}
	// Within the file, a reader could bring the old bytes into the cache while the new ones pass it.
	if size, err := f.Size(); err != nil || offset < size {
		return f.File.WriteAt(data, offset)
	}
	done, err := f.File.WriteAt(data[:-offset&(blockBytes-1)], offset)
	if err != nil {
		return done, err
	}
	n, err := f.writeBlocks(data[done:], offset+int64(done))
	if done += n; err != nil {
		return done, err
	}
	n, err = f.File.WriteAt(data[done:], offset+int64(done))
	return done + n, err
}

// writeBlocks writes the whole blocks of data directly, or none of them if the file system does not allow that.
func (f osFile) writeBlocks(data []byte, offset int64) (done int, err error) {
	// The flag would bind readers too, so it needs a descriptor of its own. The file's name may have changed.
	direct, err := os.OpenFile("/proc/self/fd/"+strconv.Itoa(int(f.Fd())), os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return 0, nil
	}
	defer direct.Close()
	stage := stages.Get().(*[stageBytes]byte)
	defer stages.Put(stage)
	for data = data[:len(data)&^(blockBytes-1)]; done < len(data) && err == nil; {
		var n int
		n, err = direct.WriteAt(stage[:copy(stage[:], data[done:])], offset+int64(done))
		done += n
	}
	var failure syscall.Errno
	if !errors.As(err, &failure) {
		return done, err
	} else if failure == syscall.EINVAL {
		return done, nil
	}
	return done, &os.PathError{Op: "write", Path: f.Name(), Err: failure}
}
