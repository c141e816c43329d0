// The promises of docs/gangs.md. oneValidHolder judges the local validities in members.

package main

func gangsAreWhole(h History) error {
	for _, e := range h.all("gang") {
		tokens := map[uint64]bool{}
		for _, member := range e.Holders {
			if member.Token > e.Token {
				tokens[member.Token] = true
			}
		}
		if len(tokens) != e.HolderCount {
			return broken("some member of a gang got no new token of its own", e)
		}
	}
	return nil
}

func gangsEndAsOne(h History) error {
	for _, e := range h.all("member_after") {
		if e.Token != 0 {
			return broken("a member's token outlived the release or transfer of its gang", e)
		}
	}
	return nil
}

func grantHalfAGang(History) History {
	return History{{Op: "gang", Token: 1, HolderCount: 2, Holders: []Holder{{Token: 2}, {}}}}
}

func keepAMember(History) History { return History{{Op: "member_after", Presented: 2, Token: 2}} }
