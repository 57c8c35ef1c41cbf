package home

import (
	"fmt"
	"path/filepath"

	"harbor.example/kestrel/internal/genesis"
)

func (h *Home) genesisOfData() string { return filepath.Join(h.Path(DataDir), GenesisFile) }

// RememberGenesis keeps a copy of the genesis with the data, once that has opened under it.
func (h *Home) RememberGenesis() error {
	if kept, err := genesis.Read(h.genesisOfData()); err == nil && kept.ChainID() == h.Genesis.ChainID() {
		return nil
	}
	return WriteGenesis(h.genesisOfData(), h.Genesis)
}

// BlameGenesis replaces a failure to start with its cause, if the genesis file has changed under the data.
// The failure itself would call good data damaged.
func (h *Home) BlameGenesis(failure error) error {
	kept, err := genesis.Read(h.genesisOfData())
	if failure == nil || err != nil || kept.ChainID() == h.Genesis.ChainID() {
		return failure
	}
	return fmt.Errorf("%s is not the genesis that the data was written under: %s. To go on with that chain, copy %s over it; another chain needs a new home",
		h.Path(GenesisFile), genesis.Difference(kept, h.Genesis), h.genesisOfData())
}
