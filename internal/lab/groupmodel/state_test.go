package groupmodel

// A flaw weakens one part of the rule. The search must find a broken promise for each.
type flaw string

const (
	sound             flaw = ""
	oldDiskVotes      flaw = "a member votes under the ticket that its disk holds"
	trustsAWitness    flaw = "a member keeps its ticket if its machine's memory matches its disk"
	trustsOneThatRan  flaw = "such members may elect a leader, if one voter has run throughout"
	ranksByLength     flaw = "logs rank by length alone"
	ranksWithoutGroup flaw = "logs rank by term and length, not by group"
	ranksWithoutSeats flaw = "logs rank without regard to the roster"
	forgetsPromises   flaw = "a new group's number ignores the promises"
	learnerEmptiesLog flaw = "a member empties its log before it has the leader's"
	dropsTheTail      flaw = "a new group drops the commands that it can't show to be committed"
	signsTheTailFirst flaw = "a new group signs the carried commands before its roll call"
	skipsTheRollCall  flaw = "a new group holds no roll call"
	servesAnyGroup    flaw = "a validator acknowledges to any group"
	publishesUnsynced flaw = "a follower commits an entry that its leader has sent and not synced"
	publishesAmongAny flaw = "a follower and its leader commit an entry, however many members there are"
	growsUnheard      flaw = "the roster changes again before validators have saved the last change"
)

// A budget bounds how often each thing happens in one run. Messages and reboots have no bound.
type budget struct {
	commands, elections, foundings, rejoins, reseatings, oldDisks uint8
}

// A world is one search's setting.
type world struct {
	// machines may hold seats, and the first seated of them do at the start.
	machines, seated int
	budget           budget
	// stoppedClocks makes numbers and versions rise only from what their makers know.
	stoppedClocks bool
	// withReaders adds the validators. Without them every roll call ends at once, and saves nothing.
	withReaders bool
	// staleMajorities allows foundings with too many old disks, after which only what validators saved is promised.
	staleMajorities bool
	// wipesOnly leaves out copies of disks, which multiply the states.
	wipesOnly bool
	// movesBack copies all the homes to other machines, in place of spoiling one. Any of them may later run where they were.
	movesBack bool
	// followersPublish lets a follower commit what both it and its leader hold.
	followersPublish bool
	flaw             flaw
}

// A disk is what a copy of a member's home holds.
type disk struct {
	log, committed ref
	// group, term and ticket say where the member votes. It is a stray if ticket is zero.
	group                  groupID
	term, ticket, promised uint8
}

type member struct {
	disk
	// old lasts until the member has the log of a group that lacks nothing.
	old, leads bool
	seat       uint8
	// acked is how much of a leader's log each seat has taken.
	acked [maxSeats]uint8
}

type reader struct {
	history ref
	serves  groupID
	// answered is the term of the leader whose roll call it has answered, by the group's nonce.
	answered [firstNonce + 1]uint8
}

type state struct {
	members [maxSeats]member
	readers [readers]reader
	backup  disk
	// former holds the homes that were left on the former machines, whose memories still match them.
	former [maxSeats]disk
	// signed is the longest history that anyone has signed, and copied the longest that a quorum has acknowledged.
	signed, copied ref
	// signedBy is what each group has signed, and owed what earlier groups have called copied, by the group's nonce.
	signedBy, owed [firstNonce + 1]ref
	used           budget
	// drawn counts the tickets of added seats.
	drawn uint8
	// backupOf is one more than the seat whose disk was copied.
	backupOf uint8
	// stale holds the nonces of groups that were founded under a roster that had been replaced.
	stale set
	// newest is the newest roster that any group has committed.
	newest roster
}

const firstNonce = 3

func (s *search) first() state {
	var st state
	first := entry{kind: founded, group: groupID{1, firstNonce}, term: 1, roster: roster{0, 1<<s.seated - 1}}
	for i := range s.seated {
		first.tickets[i] = 1
	}
	log := s.append(s.append(0, first), entry{kind: opened, group: first.group, term: 1})
	for i := range s.seated {
		st.members[i].disk = disk{log: log, committed: log, group: first.group, term: 1, ticket: 1, promised: 1}
	}
	for i := 0; s.followersPublish && i < s.machines; i++ {
		st.members[i].seat = uint8(i)
	}
	st.members[0].leads = true
	st.signed, st.newest = s.at(log).signed, first.roster
	if s.withReaders {
		st.copied = st.signed
		for i := range st.readers {
			st.readers[i] = reader{history: st.signed, serves: first.group}
		}
	}
	s.nodes[0].config = first.roster // an empty disk has the roster of its settings
	return st
}
