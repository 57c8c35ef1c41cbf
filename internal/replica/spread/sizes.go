package spread

const (
	// leastBatch stands in for a smaller max_batch.
	leastBatch = 1024
	// largestUnit is what two cores check in 5 ms, or 60 ms without AVX-512 IFMA. More would be no cheaper for each.
	largestUnit = 4096
)

// maxBatch is the rule in force. Peers may be a batch ahead or behind, so what they send is bounded by Packer.LargestBatch.
func (c *Config) maxBatch() int { return c.Pool.Rules().MaxBatch }

// unit is the number of payments from which the sizes below follow. It is less on a chain whose
// max_batch is small, since that says that its machines or links are.
func (c *Config) unit() int { return min(largestUnit, max(c.maxBatch(), leastBatch)/8) }

// checkAtMost is how many offers or hand-overs one job checks, and how many payments of runs are worth waiting for.
func (c *Config) checkAtMost() int { return c.unit() }

// worthABeat is how many payments bring a beat forward.
func (c *Config) worthABeat() int { return c.unit() / 4 }

// runsAtOnce is how many payments of runs one job checks, so that a run that a vote waits for is never far from its turn.
func (c *Config) runsAtOnce() int { return 4 * c.unit() }

// busyFrom is about what one proposer can take in, check and send on in its turn. Below it, offering
// payments to the proposer saves a hop, and a packet from every owner to every node. See journal/owners.md.
func (c *Config) busyFrom() int { return 2 * c.unit() }

// mostSpelled is how many payments a proposer sends itself, in parts or in a whole batch. It is what a quiet chain gathers in a few failed rounds.
func (c *Config) mostSpelled() int { return 8 * c.unit() }

// mostOffered is how many payments a node offers to one turn. It is enough to make the chain busy.
func (c *Config) mostOffered() int { return c.busyFrom() }

// leastRelayed is how many of those it may always send through others. The same from every node must not swamp a relay.
func (c *Config) leastRelayed() int { return c.mostOffered() / 8 }

// mostTold is how many notices one beat repeats, counting each copy.
func (c *Config) mostTold() int { return c.unit() }

// mostVoids is how many voids one beat can send to all validators.
func (c *Config) mostVoids() int { return c.mostTold() / c.Turns.Set().Len() }
