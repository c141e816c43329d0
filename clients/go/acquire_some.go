package tidelock

import "context"

const mostCandidates, mostWanted = 64, 16

// TryAcquireSome takes the first count that are free among up to 64 names, or none, without waiting.
// The count is from 1 to 16. It gives each lease under its name, and they are independent.
func (c *Client) TryAcquireSome(ctx context.Context, names []string, count int, options Options) (map[string]*Lease, error) {
	if len(names) == 0 || len(names) > mostCandidates {
		return nil, invalidf("%d names were given; with a count, give 1 to %d, such as a random sample", len(names), mostCandidates)
	}
	if highest := least(len(names), mostWanted); count < 1 || count > highest {
		return nil, invalidf("for these names, the count must be from 1 to %d", highest)
	}
	op, previous := acquireSome{Terms: options.terms()}, ""
	for _, name := range names {
		shared := sharedLength(previous, name)
		op.Candidates, previous = append(op.Candidates, candidate{uint64(shared), name[shared:]}), name
	}
	for len(op.Secrets) < count {
		op.Secrets = append(op.Secrets, randomOpaque())
	}
	t := newWrite(op)
	leases, _, err := c.ask(ctx, t, options)
	if err != nil {
		return nil, err
	}
	byName := make(map[string]*Lease, count)
	for i, token := range t.reply.result.(grantedAll).Tokens {
		if token != 0 {
			byName[names[i]] = leases[len(byName)]
		}
	}
	return byName, nil
}

func (op acquireSome) handlesWon(granted grantedAll) (won []Handle) {
	for _, token := range granted.Tokens {
		if token != 0 {
			won = append(won, Handle{token, op.Secrets[len(won)]})
		}
	}
	return won
}

// mayHaveWon pairs each candidate with each secret.
func (op acquireSome) mayHaveWon() (members []member) {
	name := ""
	for _, next := range op.Candidates {
		name = name[:next.Shared] + next.Rest
		for _, secret := range op.Secrets {
			members = append(members, member{name, secret})
		}
	}
	return members
}
