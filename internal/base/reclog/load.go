package reclog

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"harbor.example/kestrel/internal/base/disk"
)

// Numbers returns those of a log's segments that a folder holds, in order.
func Numbers(dir disk.Dir, log string) ([]uint32, error) { return numbersWith(dir, log, "") }

func numbersWith(dir disk.Dir, log string, suffixes ...string) (numbers []uint32, err error) {
	names, err := dir.List()
	for _, name := range names {
		digits, suffix, _ := strings.Cut(strings.TrimPrefix(name, log+"-"), ".log")
		number, err := strconv.ParseUint(digits, 10, 32)
		if err == nil && number > 0 && slices.Contains(suffixes, suffix) && name == FileName(log, uint32(number))+suffix {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}

func (l *Log) load(skip func(uint32) bool, visit Visitor) error {
	numbers, err := numbersWith(l.dir, l.name.Log, "", asideSuffix)
	if err != nil {
		return err
	}
	inRow, err := Numbers(l.dir, l.name.Log)
	if err != nil {
		return err
	}
	next := uint32(1)
	for i, number := range numbers {
		suffix := ""
		if _, found := slices.BinarySearch(inRow, number); !found {
			suffix = asideSuffix
		}
		if err := l.checkFollows(inRow, number, suffix); err != nil {
			return err
		}
		if i == len(numbers)-1 && suffix == "" {
			next = number
			break
		}
		if err := l.loadSealed(number, suffix, skip, visit); err != nil {
			return err
		}
		next = number + 1
	}
	if len(numbers) > 0 && len(inRow) == 0 {
		if err := l.salvage.passOver(next, l.missing(next)); err != nil {
			return err
		}
	}
	if err := l.loadLast(next, visit); err != nil {
		return err
	}
	return l.checkVersions()
}

// checkFollows looks for a sign that files are missing. Only those that were set aside may have gaps, and they are the oldest.
func (l *Log) checkFollows(inRow []uint32, number uint32, suffix string) error {
	switch place, _ := slices.BinarySearch(inRow, number); {
	case place == 0:
		return nil
	case suffix == asideSuffix:
		return l.salvage.passOver(number+1, fmt.Errorf("log is %w: the files that followed %s are missing, or are older copies", ErrDamaged, FileName(l.name.Log, number)+suffix))
	case inRow[place-1]+1 != number:
		return l.salvage.passOver(inRow[place-1]+1, l.missing(inRow[place-1]+1))
	}
	return nil
}

func (l *Log) missing(number uint32) error {
	return fmt.Errorf("log is %w: %s is missing", ErrDamaged, FileName(l.name.Log, number))
}

func (l *Log) loadSealed(number uint32, suffix string, skip func(uint32) bool, visit Visitor) error {
	s, err := openSegment(l.dir, l.name, number, suffix)
	if disk.IsUnreadable(err) {
		return l.salvage.passOver(number, err)
	} else if err != nil {
		return err
	}
	l.add(s)
	return s.loadSealed(func() bool { return skip(number) }, visit)
}

// loadLast leaves a file whose header is damaged as it is, and begins the next.
func (l *Log) loadLast(number uint32, visit Visitor) error {
	err := l.openLast(number)
	if disk.IsUnreadable(err) && l.salvage != nil {
		l.salvage.Lost(number, err)
		return l.loadLast(number+1, visit)
	} else if err != nil {
		return err
	}
	s := l.last
	switch err := s.readHeader(); {
	case errors.Is(err, ErrDamaged) && s.size <= headerBytes:
		return s.begin()
	case err != nil:
		if err := s.scanWithoutHeader(err, visit); err != nil {
			return err
		}
		return l.loadLast(number+1, visit)
	}
	// A file of an earlier version is read as it is, and takes no further record.
	l.ending = s.version != version
	return s.loadLast(visit)
}

func (l *Log) checkVersions() error {
	var newest uint32
	for _, s := range l.segments {
		if s.headless {
			continue
		}
		if s.version < newest {
			return s.damaged("it is of an older format than the file before it")
		}
		newest = s.version
	}
	return nil
}

// NamesChain reports that even the oldest file says which chain it is of.
func (l *Log) NamesChain() bool {
	l.listing.RLock()
	defer l.listing.RUnlock()
	return l.segments[0].version != unlabelled
}

// openLast opens the segment that is to be written.
func (l *Log) openLast(number uint32) error {
	s, err := openSegment(l.dir, l.name, number, "")
	if err != nil {
		return err
	}
	if l.copied {
		s.keepCopy(l.dir)
	}
	l.add(s)
	return nil
}

func (l *Log) add(s *segment) {
	s.salvage = l.salvage
	l.listing.Lock()
	defer l.listing.Unlock()
	l.last, l.segments = s, append(l.segments, s)
}
