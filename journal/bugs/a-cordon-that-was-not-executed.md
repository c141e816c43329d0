# A cordon that was reported as not executed could take effect

**Found by** an independent review (K13).

**How it showed.** A leader logged a cordon, the next view barred it, and its caller was told "not executed". After the other disks were lost, `accept-loss` cordoned the name. A test demanded that.

**Cause.** [No rule can tell](a-cordon-beyond-the-sync-point.md#an-independent-readers-attempt-to-refute-that) that disk from one whose cordon was confirmed, so the hold must stay. The mistake was the client's promise.

**The rule.** A write that `accept-loss` can give its effect is never reported as not executed once it has been sent (`may_outlive_a_loss`). The reader of tails and the C++ client share that function, and the Go client has its twin. Python, C, the commands, the gateway and Java follow from the C++ client.
Such a write also keeps its number when the service has no room for its result. One that went back to the queue could have ended there, as if it had never been sent.

| what `accept-loss` takes from an unproven write | its caller is told |
|---|---|
| a cordon | unknown |
| any change of a principal but `confirm-principal`, since the hold ends its key and its rights | unknown |
| a rival time, which a source that had led may keep | unknown |
| an uncordon: the name is cordoned, so the write never takes effect | not executed, as before |
| a commit, or a change of a space: only listed | not executed, as before |
| a lowered limit, or a removed server | unknown once a leader may have logged it, as before |

**What remains.** A hold does not judge conditions or quotas. So a name can be held though its cordon was answered `condition_failed` or `full`. The libraries call those done, and the gateway's `outcome` for them is now `unknown`.
An independent test showed that with the command (review-b3), and `log_tails.py failed-condition` is expected to fail. One way is left to try: a token that had ended before the tail began can never hold again, so such a cordon needs no hold. That misses a lease that ended within the tail.
A change of the configuration that a leader logged, and that another change then overtook, is reported as refused, and can be held likewise.

**Cost.** A caller must read the name, or cordon it again, where it could have relied on "not executed". Clients of 0.5.0 still say that.

**Tests.** `HeldWrites.*`, Go's `TestACordonThatWasSentAndBarredIsUnknown`, and `log_tails.py unknown-cordon`, which replaces `refused-cordon`. It has the same faults and the same verdict on the hold. It also demands "unknown", and a read that shows that the cordon was barred.
