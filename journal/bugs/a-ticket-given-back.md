# A gateway released an adopter's ticket

**Who found it.** An independent test of the gateway, at 3615f924.

**How it showed.** A poll with a ticket ended as unknown. The next got `gone`, and a rival held the name.

**Cause.** The client gives back what an unknown write turns out to have won. It counted the ticket that the poll itself had presented.

**Fix.** The client never gives back the handle that the request presented.

**Cost.** None.

**Tests.** `Successors.AnUnknownPollLeavesTheTicketToItsCaller`.
