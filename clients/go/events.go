package tidelock

// Release 0.2.0 knows five kinds of change, and no cordons. So the service says what is newer in those
// terms, and these functions read it back. See docs/internals/protocol.md.

// withCordon takes the holder that stands for a cordon out of the holders.
func (n NameInfo) withCordon() NameInfo {
	for i, holder := range n.Holders {
		if holder.Limit == 0 {
			n.Holders = append(n.Holders[:i:i], n.Holders[i+1:]...)
			reason := holder.Value
			n.Cordon, n.HolderCount = &reason, n.HolderCount-1
			break
		}
	}
	return n
}

func (c Change) refined() Change {
	itself := c.Replaces == c.Token
	if itself {
		c.Replaces = 0
	}
	switch {
	case c.Kind == Transferred && c.Replaces == 0:
		c.Kind = Cordoned
	case c.Kind == Granted && itself:
		c.Kind = Updated
	case c.Kind == Released && itself:
		c.Kind = Uncordoned
	}
	return c
}
