package disk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
)

// TempSuffix ends the name of a file that Replace has not finished.
const TempSuffix = ".tmp"

// syncEvery keeps the unsynced part of a large file small. A file system may
// make anyone's fsync wait for all that is unsynced, and votes wait on fsyncs.
const syncEvery = 2 << 20

// Replace gives name all that write writes, or after a crash leaves it as it was.
func Replace(dir Dir, name string, write func(io.Writer) error) error {
	file, err := dir.Open(name + TempSuffix)
	if err != nil {
		return err
	}
	if err = file.Truncate(0); err == nil {
		err = write(&syncingWriter{file: file})
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		_ = dir.Remove(name + TempSuffix) // frees a full disk; the first error is the one to tell
		return fmt.Errorf("write %s: %w", name, err)
	}
	return dir.Rename(name+TempSuffix, name)
}

// cachedBytes is the size of a write that goes through the page cache.
const cachedBytes = 128 << 10

// Cached is for a file that the next start reads. It keeps what write writes in the page cache, which a large append would pass by.
func Cached(write func(io.Writer) error) func(io.Writer) error {
	return func(w io.Writer) error {
		buffered := bufio.NewWriterSize(smallWrites{w}, cachedBytes)
		if err := write(buffered); err != nil {
			return err
		}
		return buffered.Flush()
	}
}

type smallWrites struct{ io.Writer }

func (w smallWrites) Write(data []byte) (done int, err error) {
	for done < len(data) && err == nil {
		var n int
		n, err = w.Writer.Write(data[done:min(done+cachedBytes, len(data))])
		done += n
	}
	return done, err
}

type syncingWriter struct {
	file            File
	written, synced int64
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	n, err := w.file.WriteAt(data, w.written)
	if w.written += int64(n); err == nil && w.written-w.synced >= syncEvery {
		w.synced, err = w.written, w.file.Sync()
	}
	return n, err
}

// ReadAll returns a whole file. Like Open, it creates one that is missing.
func ReadAll(dir Dir, name string) ([]byte, error) {
	file, err := dir.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}

// SizeOf returns a file's size. Like Open, it creates one that is missing.
func SizeOf(dir Dir, name string) (int64, error) {
	file, err := dir.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}
