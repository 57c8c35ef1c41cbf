package check

import "harbor.example/audit/record"

// staleBound is how far behind a follower may be while it serves.
const staleBound = 5 * record.Second

// checkFollowers needs no slack: a slow follower must say that it is cut off.
func (a *audit) checkFollowers() {
	announced := map[place]record.Time{}
	for _, block := range a.Blocks {
		if at := (place{block.Fork, block.Height}); announced[at] == 0 || block.Answered < announced[at] {
			announced[at] = block.Answered
		}
	}
	for _, poll := range a.Polls {
		if poll.Tree.Role != "follower" || !poll.Serving() {
			continue
		}
		if a.count("polls of a current follower"); poll.Tree.Level > 1 {
			a.count("polls of a current follower of followers")
		}
		if next, ok := announced[place{poll.Fork, poll.Height + 1}]; ok && next+staleBound < poll.Asked {
			a.violate(Followers, "%s served without block %d of fork %d, which was committed by %s", a.who(poll.Call), poll.Height+1, poll.Fork, a.at(next))
		}
	}
}
