# A mirror behind a feed that stood still took over a second

**Found by** an independent reading of the tests' history: de3181c9 had raised a story's bound from 1 s to 3 s.

**How it showed.** With the old bound, the story failed: while no piece reached its frontend, a mirror got a change after more than a second.

**Cause.** The frontend used the whole second to decide that its feed stood still. Only then could the watcher's next pull be refused, and its read begin.

**Fix.** The frontend decides after half of that time.

**Cost.** In a stall of the feed, up to 200 watchers a second turn to reads half a second sooner.

**Test.** `Streams.ReadsTakeOverWhileNoPieceArrives`, with its bound of 1 s.
