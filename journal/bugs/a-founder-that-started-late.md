# A founder started after its copy had granted

**Found by:** a review of the known issues. It had been listed as [beyond any fix](images-of-a-founder.md).

**How it showed.** Copies of the disks from `init --first` ran with another marker, waited, and granted a lease. Within the day the originals started, and granted it again at once (B1).

**Cause.** The operator's word was true when `init` ran, but counted for a day. The earlier argument was right that a founder cannot see whether a copy has served. It missed that the founder can know that none has had the time.

**Fix.** A founder counts only if its replica starts within a minute of the keys, or within `max_ttl` if that is less. Any other set of disks waits for `max_ttl`, and `shorten-wait` first sits out that minute. [The options](../proof-of-a-first-start.md#options).

**Cost.** A cluster whose founder starts later waits for `max_ttl`, or for `shorten-wait`. In the keys' first minute, that command takes up to 61 s.

**Tests.** `Init.AFounderWaitsThoughItsCopy…`, which was expected to fail, and `Init.AFounderWaitsAfterTheFirstMinute`.

**What is left.** `shorten-wait` measures the minute by its machine's date. And a founder that started in time, and runs on where it cannot hear a second set, is one of [two live clusters](../what-no-server-can-know.md).
