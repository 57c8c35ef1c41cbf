package service

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// A Stage is how far the group has got with its roll call. A change of leader leaves it as it is.
type Stage uint8

const (
	// Founded is a group whose roll call has no name yet, or a member that is in no group.
	Founded Stage = iota
	// Calling takes back what the validators hold, and signs nothing.
	Calling
	// Alone signs on the operator's word, and waits for no notice, until a quorum is in touch.
	Alone
	// Signing is the ordinary stage.
	Signing
)

// Signs reports that the roll call has ended.
func (s Stage) Signs() bool { return s >= Alone }

// state is what the members agree on, beside what the Authority holds.
type state struct {
	Group group.ID `json:"group"`
	Stage Stage    `json:"stage"`
	// Roll names the newest roll call.
	Roll   chain.Hash     `json:"roll"`
	Faults *remote.Faults `json:"faults,omitempty"`
	// Carried holds the changes that an earlier group may or may not have committed. They stay unsigned until the
	// roll call has shown that nothing else took their place.
	Carried []authority.Change `json:"carried,omitempty"`
}

type savedState struct {
	state
	Agreed authority.Agreed `json:"agreed"`
}

// A command is what the group commits.
type command struct {
	Change *authority.Change `json:"change"`
	// Stage, unless it is Founded, is the next. Calling comes with a new Roll.
	Stage  Stage          `json:"stage,omitempty"`
	Roll   chain.Hash     `json:"roll,omitzero"`
	Faults *remote.Faults `json:"faults,omitempty"`
	// Condemns says that the log is a second history.
	Condemns bool `json:"condemns,omitempty"`
}

// commandFor returns nil for no change.
func commandFor(c *authority.Change) *command {
	if c == nil {
		return nil
	}
	return &command{Change: c}
}

// decoder reads only what members wrote, so its lists may be of any length.
var decoder = must.Get(cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode())

func decode[T any](data []byte) (*T, error) {
	value := new(T)
	if err := decoder.Unmarshal(data, value); err != nil {
		return nil, fmt.Errorf("the anchor's group holds a %T that this program can't read: %w", value, err)
	}
	return value, nil
}

// State implements group.Machine.
func (s *Service) State() []byte { return codec.Encode(savedState{s.state, s.authority.Agreed()}) }

// Restore implements group.Machine.
func (s *Service) Restore(data []byte) error {
	saved, err := decode[savedState](data)
	if err != nil {
		return err
	}
	s.state, s.restored, s.replaying = saved.state, s.clock.Steady(), true
	s.authority.Restore(s.now(), saved.Agreed)
	return nil
}

// Begin implements group.Machine.
func (s *Service) Begin(id group.ID, tail [][]byte) error {
	// A lag stands for a reader's network, which a power cut does not mend.
	s.state = state{Group: id, Roll: s.state.Roll, Carried: s.state.Carried, Faults: &remote.Faults{Lag: s.faults().Lag}}
	s.authority.Restart()
	for _, data := range tail {
		c, err := decode[command](data)
		if err != nil {
			return err
		}
		if c.Faults != nil {
			s.state.Faults.Lag = c.Faults.Lag
		}
		if len(c.Change.Entries) > 0 {
			s.state.Carried = append(s.state.Carried, *c.Change)
		}
	}
	return nil
}

// Apply implements group.Machine.
func (s *Service) Apply(data []byte) error {
	c, err := decode[command](data)
	if err != nil {
		return err
	}
	if c.Condemns {
		return s.authority.Condemn()
	}
	before, listed := s.authority.Log().Frozen(), s.seating.publishedRoster().Version
	if s.turn != nil {
		err = s.authority.Apply(c.Change)
	} else {
		err = s.authority.Follow(s.now(), c.Change)
	}
	if err != nil {
		return err
	}
	s.log.Debug("logged", "height", s.authority.Log().Checkpoint().Height)
	if c.Change.Back != nil || s.seating.publishedRoster().Version != listed {
		s.seating.learnRoster()
	}
	if c.Faults != nil {
		s.state.Faults = c.Faults
	}
	if c.Stage != Founded {
		s.enter(c.Stage, c.Roll)
	}
	s.spendWord()
	s.notes.update()
	if s.turn != nil && s.state.Stage.Signs() { // only then is the log known to be the newest
		if err := release.Newest().CheckReaches(s.authority.Log().Protocol()); err != nil {
			return err
		}
	}
	if s.turn != nil {
		s.tell(before)
		s.landed(c)
	}
	return nil
}

func (s *Service) enter(stage Stage, roll chain.Hash) {
	if s.state.Stage = stage; stage != Calling {
		s.state.Carried = nil
		return
	}
	s.state.Roll = roll
	s.authority.Restart()
}

// Length implements group.Machine.
func (s *Service) Length() uint64 { return s.authority.Log().Len() }

// Want implements group.Machine. A state that can't be read is left for Restore to refuse.
func (s *Service) Want(state []byte) []byte {
	saved, err := decode[savedState](state)
	if err != nil {
		return nil
	}
	if want := s.authority.Want(saved.Agreed.Log); want != nil {
		return codec.Encode(want)
	}
	return nil
}

// Supply implements group.Machine.
func (s *Service) Supply(request []byte, whole bool) []byte {
	want, err := decode[authority.Want](request)
	if err != nil {
		return nil
	}
	if supply := s.authority.Supply(want, whole); supply != nil {
		return codec.Encode(supply)
	}
	return nil
}

// Take implements group.Machine.
func (s *Service) Take(state, piece []byte) error {
	supply, err := decode[authority.Supply](piece)
	if err != nil || s.Want(state) == nil {
		return err
	}
	return s.authority.Fetched(supply)
}

// WantGap implements group.Machine.
func (s *Service) WantGap() []byte {
	if want := s.authority.WantGap(); want != nil {
		return codec.Encode(want)
	}
	return nil
}

// FillGap implements group.Machine.
func (s *Service) FillGap(piece []byte) error {
	supply, err := decode[authority.Supply](piece)
	if err != nil {
		return err
	}
	return s.authority.FetchedGap(supply)
}
