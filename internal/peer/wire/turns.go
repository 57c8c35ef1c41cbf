package wire

import "harbor.example/kestrel/chain"

// Turns is a validator's word on the first turns of coming heights, on the fork of its status.
type Turns struct {
	// Takes is about how many milliseconds its turns take, or 0 if it can't tell.
	Takes uint64 `json:"takes,omitempty"`
	// It leaves its own to a deputy in Cedes, and will be others' deputy in Serves.
	Cedes  Heights `json:"cedes,omitzero"`
	Serves Heights `json:"serves,omitzero"`
}

// CedesAt lets an offer to serve stand, or liars could have every honest validator cede by making each slow for a moment.
func (t Turns) CedesAt(height chain.Height) bool { return t.Cedes.Has(height) && !t.Serves.Has(height) }

// Heights begin at From, and end before Until.
type Heights struct {
	From  chain.Height `json:"from"`
	Until chain.Height `json:"until"`
}

// Has reports that a height is among them.
func (h Heights) Has(height chain.Height) bool { return h.From <= height && height < h.Until }
