//go:build !unix

package disk

func (osFile) Imprint() (Imprint, error) { return Imprint{}, nil }

// Bears vouches for no file, since this system has no time of change to go by.
func (osFile) Bears(Imprint) (bool, error) { return false, nil }
