//go:build unix

package home

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

// ActAsOwner has a process of root's become the user that runs a home, for good. A command under sudo would otherwise
// leave files there which that user can't read. The user is whoever owns the home's data, or else the home.
func ActAsOwner(dir string) error {
	owner := ownerOf(filepath.Join(dir, DataDir), dir)
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	err := errors.Join(syscall.Setgroups(groupsOf(owner.Uid)), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid)))
	if err == nil {
		_, err = os.Stat(dir)
	}
	if err != nil {
		return fmt.Errorf("%s is run by user %d, so root must act as that user: %w", dir, owner.Uid, err)
	}
	return nil
}

// ownerOf goes by the first path that is there. With none it gives root, and loading the home says what is wrong.
func ownerOf(paths ...string) *syscall.Stat_t {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			return info.Sys().(*syscall.Stat_t)
		}
	}
	return new(syscall.Stat_t)
}

// groupsOf gives none for a user that only a container knows. A certificate's key is often a group's to read.
func groupsOf(uid uint32) (groups []int) {
	account, err := user.LookupId(fmt.Sprint(uid))
	if err != nil {
		return nil
	}
	ids, _ := account.GroupIds() // the user's own files need none
	for _, id := range ids {
		if group, err := strconv.Atoi(id); err == nil {
			groups = append(groups, group)
		}
	}
	return groups
}
