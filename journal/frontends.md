# Frontends: put the retry loop where the information is

**The problem.** On separate machines a pause of 30 ms made the clients send 4.4 times their load for seconds,
and running holders lost their leases. Each of 30,400 clients guessed the service's state from its own eight
samples a second. After one retry in vain it sent to every sequencer, and nothing on the way dropped the copies.
[docs/frontends.md](../docs/frontends.md) describes the design that replaced this.
