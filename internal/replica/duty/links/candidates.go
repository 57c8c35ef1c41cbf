package links

import "harbor.example/kestrel/chain"

// candidates are those of the anchor's log when it had so many registrations.
type candidates struct {
	registrations uint64
	list          []chain.Validator
}

// Candidates returns the coming set, largest stake first, and the first key outside it. The caller must not change the slice.
func (k *Keeper) Candidates() []chain.Validator {
	if k.candidates.list == nil || k.candidates.registrations != k.Anchor.Registrations() {
		k.candidates = candidates{k.Anchor.Registrations(), k.Anchor.Candidates()}
	}
	return k.candidates.list
}

// isNextInLine spares members, and keys that never registered, the work of ranking a flood.
func (k *Keeper) isNextInLine() bool {
	if k.Net.Member() || (k.Anchor.NeedsMark(k.Self) && !k.Unstarted()) {
		return false
	}
	list := k.Candidates()
	return list[len(list)-1].Key == k.Self
}
