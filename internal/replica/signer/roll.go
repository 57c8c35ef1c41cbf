package signer

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/disk"
)

// rollName is the file of the last roll call that a holder has answered. Other holdings need no disk, since a takeover
// can assume the worst of them. But a standby that acknowledged nothing until the next roll call might be needed for a quorum.
const rollName = "roll"

func readRoll(dir disk.Dir) (roll chain.Hash, err error) {
	names, err := dir.List()
	if err != nil || !slices.Contains(names, rollName) {
		return roll, err
	}
	data, err := disk.ReadAll(dir, rollName)
	copy(roll[:], data)
	return roll, err
}

// keepRoll comes before the signature that would answer it.
func (k *Keeper) keepRoll(roll chain.Hash) error {
	if !k.standbys || !anchor.RollOutranks(roll, k.roll) {
		return nil
	}
	if err := disk.Replace(k.dir, rollName, disk.Bytes(roll[:])); err != nil {
		return err
	}
	k.roll = roll
	return nil
}
