"""Two gateways, and callers that follow docs/gateway.md with nothing but HTTP."""
import http.client
import json
import random
import signal
import time
import urllib.parse
import uuid

import lab
from clients import NUMBERS, now

PORTS = (7481, 7482)
PATIENCE = 8  # After this many seconds a caller gives a request up as unknown.
# A failure's code, as the history calls it.
OUTCOMES = {"unavailable": "not_executed", "idempotency_key_too_old": "not_executed", "unauthenticated": "rejected",
            "stale_grant": "too_late"}


def shown(info):
    holders = [{"token": int(each["token"]), "value": each["value"], "limit": each["limit"], "ticket": each["in_transfer"],
                "revoked": each["revoked"]} for each in info["holders"]]
    return {"holder_count": info["holder_count"], "waiter_count": info["waiter_count"], "holders": holders}


def gist(answer):
    """What a retry must repeat."""
    return [answer.get(field) for field in ("code", "token", "handle", "ticket")]


class Gateways:
    def __init__(self, trial, programs=(lab.BINARY, lab.BINARY)):
        self.programs = dict(zip(PORTS, programs))
        self.trial, self.processes, self.dice = trial, {}, random.Random(trial.dice.random())
        self.answered, self.replays, self.may_forget = [], 0, False
        for port in PORTS:
            self.start(port)

    def start(self, port):
        self.processes[port] = self.trial.clients.spawn([self.programs[port], "gateway", "--listen", f"127.0.0.1:{port}"])

    def restart(self, port, number=signal.SIGKILL):
        self.processes[port].send_signal(number)
        self.processes[port].wait()
        self.start(port)

    def start_callers(self):
        clients = self.trial.clients
        turns = (*[self.contend] * 4, self.keep, self.replay)
        clients.threads += [self.trial.repeat(turn, clients.stopping) for turn in turns]

    def attempt(self, path, body, key, timeout):
        """Through either gateway. Gives None unless the answer tells what happened."""
        headers = {"Authorization": "Bearer " + (self.trial.servers.folder / "client.key").read_text().strip()}
        headers |= {"Idempotency-Key": key} if key else {}
        connection = http.client.HTTPConnection("127.0.0.1", self.dice.choice(PORTS), timeout=timeout)
        try:
            connection.request("GET" if body is None else "POST", f"/v1/{path}", body and json.dumps(body), headers)
            answer = json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()
        too_old = answer.get("code") == "idempotency_key_too_old"
        self.trial.expect("retriesGetTheFirstResult", self.may_forget or not too_old, f"a fresh key was too old: {path} {body}")
        return None if answer.get("outcome") == "unknown" else answer

    def request(self, path, body, keyed):
        """A third of the first attempts hang up within milliseconds, so that a retry races with them."""
        key, end = keyed and f"{int(time.time())}-{uuid.uuid4()}", time.monotonic() + PATIENCE
        hasty = self.dice.random() < (0.33 if keyed else 0.05)
        answer = self.attempt(path, body, key, self.dice.uniform(0.0002, 0.004) if hasty else 6)
        while keyed and answer is None and time.monotonic() < end:
            answer = self.attempt(path, body, key, 2)
            time.sleep(0.02 * (answer is None))
        if keyed and answer is not None:
            self.answered.append((path, body, key, answer))
        return answer

    def call(self, op, name, body, keyed=None, **asked):
        """Records it. Gives the answer and the end of the belief that it allows, or two Nones after a failure."""
        sent = now()
        if op in ("get", "validate"):
            answer = self.request(f"{op}?{urllib.parse.urlencode(body)}", None, False)
        else:
            answer = self.request(op, body, self.dice.random() < 0.8 if keyed is None else keyed)
        event = {"name": name, "client": f"http.{next(NUMBERS)}", "outcome": "done", **asked}
        if answer is None:
            event["outcome"] = "unknown"
        elif (code := answer.get("code")) == "busy":
            event |= {"outcome": "wait_over"} if asked.get("waits") else {"outcome": "busy", **shown(answer["busy"])}
        elif code:
            event["outcome"] = OUTCOMES.get(code, code)
        elif op == "get":
            event |= shown(answer)
        elif op == "validate":
            event["outcome"] = "done" if answer["current"] else "gone"
        else:
            event["token"] = int(answer.get("token") or answer.get("ticket", "0").partition("-")[0])
            event |= {"safe_until": sent + answer["safe_for_ms"] * 1_000_000} if "safe_for_ms" in answer else {}
        self.trial.add(op, sent, **event)
        return (answer, event.get("safe_until")) if event["outcome"] == "done" else (None, None)

    def contend(self):
        """One turn in the libraries' fight."""
        dice = self.dice
        time.sleep(dice.uniform(0, 0.05))
        number = dice.randrange(12)
        name = f"contested/{now() // 5_000_000_000}/{number}"
        if dice.random() < 0.2:
            self.call("get", name, {"name": name})
            return
        wait = dice.randint(5, 200) if number < 3 and dice.random() < 0.3 else 0
        terms = {"value": f"http.{next(NUMBERS)}", "ttl_ms": dice.choice((125, 250, 500)), "limit": dice.choice((1, 1, 2, 3))}
        lease, until = self.call("acquire", name, {"name": name, "wait_ms": wait, **terms}, waits=wait > 0, **terms)
        while lease and (ticket := self.use(name, lease, until, terms)):
            body = {"value": f"http.{next(NUMBERS)}", "ttl_ms": terms["ttl_ms"]}
            terms = terms | body
            lease, until = self.call("redeem", name, {"ticket": ticket, **body}, presented=int(ticket.partition("-")[0]), **terms)

    def use(self, name, lease, until, terms):
        """Gives a ticket, if it transferred the lease."""
        dice, since, token, handle = self.dice, now(), int(lease["token"]), {"handle": lease["handle"]}
        about = terms | {"presented": token}
        if dice.random() < 0.5:
            until = max(until, self.call("renew", name, handle, **about)[1] or 0)
        if dice.random() < 0.3:
            self.call("validate", name, {"name": name, "token": token}, **about)
        ending = dice.random()
        abandons = ending < 0.1  # As a holder that dies believing.
        until = until if abandons else min(until, now())
        if since < until:
            self.trial.add("belief", since, ended=until, name=name, client="http", token=token, limit=terms["limit"])
        if ending > 0.25:
            self.call("release", name, handle, **about)
        elif not abandons:
            return (self.call("transfer", name, handle, **about)[0] or {}).get("ticket")
        return None

    def keep(self):
        """The census shows whether the answer told the truth. A second execution would be refused as busy."""
        word = f"http.{next(NUMBERS)}"
        terms = {"value": word, "ttl_ms": 12 * 3600_000, "limit": 1}
        self.call("acquire", f"kept/{word}", {"name": f"kept/{word}", **terms}, keyed=True, **terms)
        time.sleep(0.1)

    def replay(self):
        """Sends a request again that was answered long ago, or just now."""
        time.sleep(0.02)
        if self.answered:
            path, body, key, first = self.dice.choice(self.answered[self.dice.choice((0, -20)):])
            again = self.attempt(path, body, key, 2)
            if again is not None and again.get("code") != "idempotency_key_too_old":
                self.replays += 1
                self.trial.expect("retriesGetTheFirstResult", gist(again) == gist(first), f"{path} {body} got {first}, and then {again}")

    def sum_up(self):
        grants = sum("token" in answer for *_, answer in self.answered)
        print(f"gateways: {len(self.answered)} keyed requests answered, {grants} of them grants; {self.replays} replayed", flush=True)
        lab.need(grants > 20 and self.replays > 20, "the gateways' callers did too little")
