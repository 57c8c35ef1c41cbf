package home

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/base/wholefile"
)

// deniedDir has a mark for each node that has been shut out. The machine's memory has them too, and outlasts a restore of the home.
const deniedDir = "denied"

// denials are the marks in one of those places.
type denials struct {
	disk.Dir
	prefix string
	nodes  []chain.Key
}

func (s *Signer) readDenials() (own, memory denials, err error) {
	read := func(dir disk.Dir, failure error) denials {
		d := denials{Dir: dir, prefix: fmt.Sprintf("denied-%s-%s-", s.Genesis.ChainID(), s.Public)}
		var names []string
		if failure == nil {
			names, failure = dir.List()
		}
		for _, name := range names {
			var node chain.Key
			if text, ours := strings.CutPrefix(name, d.prefix); ours && node.UnmarshalText([]byte(text)) == nil {
				d.nodes = append(d.nodes, node)
			}
		}
		err = errors.Join(err, failure)
		return d
	}
	own, memory = read(disk.OS(s.Path(deniedDir))), read(OpenMemory())
	return own, memory, err
}

func (d denials) mark(node chain.Key, denied bool) error {
	switch name := d.prefix + node.String(); {
	case denied == slices.Contains(d.nodes, node):
		return nil
	case denied:
		return disk.Replace(d, name, disk.Bytes(nil))
	default:
		return d.Remove(name)
	}
}

func (s *Signer) markDenial(node chain.Key, denied bool) error {
	own, memory, err := s.readDenials()
	if err != nil {
		return err
	}
	return errors.Join(own.mark(node, denied), memory.mark(node, denied))
}

// Deny shuts an allowed node out.
func (s *Signer) Deny(node chain.Key) error {
	if !s.Allows(node) {
		return fmt.Errorf("%s is not among the keys in %s", node, s.Path(allowedDir))
	}
	return errors.Join(os.Remove(s.allowance(node)), wholefile.SyncFolder(s.Path(allowedDir)), s.markDenial(node, true))
}

// RecallDenials is for a signer's start. It denies again, and returns, the nodes that an old copy of the home would let in.
func (s *Signer) RecallDenials() (revived []chain.Key, err error) {
	own, memory, err := s.readDenials()
	for _, node := range slices.Concat(own.nodes, memory.nodes) {
		if s.Allows(node) {
			revived, err = append(revived, node), errors.Join(err, s.Deny(node))
		}
	}
	return revived, errors.Join(err, s.rememberDenials())
}

// RememberDenials keeps a running signer's memory up with its home, since a command may run in a container with another memory.
func (s *Signer) RememberDenials(ctx context.Context, failed func(error)) {
	for wait.For(ctx, time.Second) == nil {
		if err := s.rememberDenials(); err != nil {
			failed(err)
		}
	}
}

func (s *Signer) rememberDenials() error {
	own, memory, err := s.readDenials()
	if err != nil {
		return err
	}
	for _, node := range slices.Concat(own.nodes, memory.nodes) {
		err = errors.Join(err, memory.mark(node, !s.Allows(node)))
	}
	return err
}
