package group

import "bytes"

// A Task is work for the Machine.
type Task interface {
	Do(machine Machine) (Result, error)
}

// A Result is what a Member needs to know of a Task. It holds at most one of these.
type Result struct {
	survey  *survey
	reached *base
	wanted  *wanted
	supply  *supply
	// gap is a request for the next piece of one.
	gap []byte
}

// An applyTask takes the Machine to a base, whose state it fills in.
type applyTask struct {
	restore bool
	from    []byte
	// commands come after any restore, and before the beginning of any new group.
	commands [][]byte
	begin    *ID
	unsure   [][]byte
	reseats  bool
	reaches  base
}

func (t applyTask) Do(machine Machine) (Result, error) {
	if t.restore {
		if err := machine.Restore(t.from); err != nil {
			return Result{}, err
		}
	}
	for _, command := range t.commands {
		if err := machine.Apply(command); err != nil {
			return Result{}, err
		}
	}
	if t.begin != nil {
		if err := machine.Begin(*t.begin, t.unsure); err != nil {
			return Result{}, err
		}
	}
	if t.restore || t.reseats {
		if err := machine.Seat(t.reaches.Lineup.Roster); err != nil {
			return Result{}, err
		}
	}
	t.reaches.State = machine.State()
	return Result{reached: &t.reaches}, nil
}

type surveyTask struct{ base base }

func (t surveyTask) Do(machine Machine) (Result, error) {
	return Result{survey: new(surveyOf(machine, t.base))}, nil
}

type leadTask struct{ turn Turn }

func (t leadTask) Do(machine Machine) (Result, error) { return Result{}, machine.Lead(t.turn) }

type followTask struct{}

func (followTask) Do(machine Machine) (Result, error) { return Result{}, machine.Follow() }

type confirmTask struct{ reads []uint64 }

func (t confirmTask) Do(machine Machine) (Result, error) {
	for _, read := range t.reads {
		if err := machine.Confirm(read); err != nil {
			return Result{}, err
		}
	}
	return Result{}, nil
}

// A wantTask saves any piece, and asks what the Machine still lacks for a state.
type wantTask struct {
	nonce        uint64
	state, piece []byte
}

type wanted part

func (t wantTask) Do(machine Machine) (Result, error) {
	if t.piece != nil {
		if err := machine.Take(t.state, t.piece); err != nil {
			return Result{}, err
		}
	}
	return Result{wanted: &wanted{Nonce: t.nonce, Data: machine.Want(t.state)}}, nil
}

type supplyTask struct {
	to      string
	request part
}

type supply struct {
	to    string
	piece part
}

func (t supplyTask) Do(machine Machine) (Result, error) {
	piece := machine.Supply(t.request.Data, t.request.Whole)
	if piece == nil && !t.request.Whole {
		return Result{}, nil
	}
	return Result{supply: &supply{t.to, part{Nonce: t.request.Nonce, Data: piece}}}, nil
}

// A gapTask saves any piece of a gap, and asks what the Machine still lacks of its gaps.
type gapTask struct{ piece []byte }

func (t gapTask) Do(machine Machine) (Result, error) {
	before := machine.WantGap()
	if t.piece == nil {
		return Result{gap: before}, nil
	}
	err := machine.FillGap(t.piece)
	if after := machine.WantGap(); !bytes.Equal(after, before) { // a second copy must not double the requests
		return Result{gap: after}, err
	}
	return Result{}, err
}
