"""The status page, in headless Chromium."""

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from running import Running, eventually


class Page(Running):
    proxies = 2
    zoned = True

    def setUp(self):
        super().setUp()
        options = webdriver.ChromeOptions()
        for flag in ("--headless", "--no-sandbox", "--window-size=1280,1000", "--no-proxy-server",
                     f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE {self.host}"):
            options.add_argument(flag)
        self.browser = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
        self.addCleanup(self.browser.quit)

    def texts(self, selector):
        """In one step, since the page may redraw between two."""
        return self.browser.execute_script(
            "return [...document.querySelectorAll(arguments[0])]"
            ".filter((one) => one.checkVisibility()).map((one) => one.textContent)", selector)

    def sees(self, selector, words):
        eventually(lambda: any(words in text for text in self.texts(selector)))

    def type(self, field, keys):
        self.browser.find_element(By.ID, field).send_keys(keys)

    def history_of(self, name):
        """Returns the page's note. It asks again if the cluster was too slow for the monitor."""
        def ask():
            self.browser.execute_script("document.getElementById('history-note').textContent = 'asking'")
            self.browser.find_element(By.ID, "history-name").clear()
            self.type("history-name", name + "\n")
            (note,) = eventually(lambda: (notes := self.texts("#history-note")) != ["asking"] and notes)
            return (not note or "no right" in note) and [note]

        return eventually(ask)[0]

    def test_the_link_from_up_shows_a_live_cluster_and_loads_nothing_from_elsewhere(self):
        self.browser.get(self.link)
        self.sees("#state", "Serving")
        self.assertEqual(self.browser.current_url, self.url)
        eventually(lambda: len(self.texts(".card.following")) == 4)
        for chart in ("throughput", "latency", "gaps"):
            eventually(lambda: self.texts(f"#{chart} .curve"))

        loaded = self.browser.execute_script(
            "return performance.getEntriesByType('resource').map((one) => one.name)")
        self.assertEqual([url for url in loaded if not url.startswith(self.url)], [])
        complaints = [entry for entry in self.browser.get_log("browser") if entry["source"] != "network"]
        self.assertEqual(complaints, [])

    def test_it_follows_failovers_an_outage_and_the_loss_of_the_monitor(self):
        # At an address of its own: another test's `up` may take the usual one as soon as it is free.
        self.url = f"http://{self.host}:7480/"
        monitor = self.spawn("monitor", "--listen", f"{self.host}:7480")
        self.await_answer("readyz/all", 200)
        self.browser.get(f"{self.url}#{self.operator}")
        self.fail_over()
        self.sees("#incidents li", "took over")

        leader = eventually(lambda: [one["index"] for one in self.status()["replicas"]
                                     if one["state"] == "leading"])[0]
        self.kill(leader)
        self.sees(f"#replica-{leader}", "silent")
        self.sees("#incidents li", "took the lead")
        self.sees("#state", "degraded")

        self.kill((leader + 1) % 5, (leader + 2) % 5)
        self.sees("#state", "Not serving")
        self.sees("#findings li", "bring back 1 of them")

        monitor.terminate()
        self.sees("#state", "Out of touch")

    def test_it_shows_each_proxy_and_the_busiest_principal(self):
        self.load("runners")
        self.browser.get(self.link)
        self.sees("#totals", "Proxies2 of 2")
        self.sees("#frontend-proxy-1", "in-service")
        self.sees("#busiest td", "runners")

        self.kill(1, role="proxies")
        self.sees("#frontends tr:first-child", "proxy 1silent")
        self.sees("#incidents li", "proxy 1 fell silent")

    def test_a_search_shows_holders_and_waiters_and_a_value_is_never_markup(self):
        self.acquire("machine/7", "--value", "<img src=x>runner-7")
        self.spawn("acquire", "machine/7", "--wait", "1h")
        for reader in ("ada", "bob"):
            self.acquire("dataset", "--shared", "--value", reader)
        self.browser.get(self.link)
        for words in ("2 holders", "ada", "bob", "<img src=x>runner-7"):
            self.sees("#leases td", words)

        self.type("prefix", "mach")
        eventually(lambda: self.texts("#leases td:nth-child(-n+2)") == ["machine/7", "1"])
        self.assertEqual(self.texts("#leases img"), [])

    def test_a_names_history_says_how_each_lease_ended_to_those_who_may_read_it(self):
        first = self.acquire("machine/7")
        self.must("release", first["handle"])
        second = self.acquire("machine/7")
        self.must("revoke", "machine/7")
        self.acquire("payroll")
        self.browser.get(f"{self.url}#{self.principal('runners', '--read', 'machine/')}")
        self.sees("#state", "Serving")
        self.assertEqual(self.history_of("machine/7"), "")
        self.assertEqual(self.texts("#history td:is(:first-child, :last-child)"),
                         [str(second["token"]), "revoked by operator; still held", str(first["token"]), "released"])

        self.assertIn("no right to read", self.history_of("payroll"))
        self.assertEqual(self.texts("#history td"), [])

    def test_it_shows_the_zones_and_which_must_not_be_lost(self):
        self.browser.get(self.link)
        self.sees("#zones span", "zone a could be lost")
        self.assertEqual(self.texts("#replica-4 .zone"), ["c"])
        self.kill(4)
        self.sees("#zones span", "zone a must not be lost")

    def test_a_viewer_sees_nothing_without_a_pass_and_only_their_own_names_with_one(self):
        self.acquire("machine/7")
        self.acquire("payroll")
        runners = self.principal("runners", "--read", "machine/")
        self.browser.get(self.url)
        self.sees("h2", "Show your pass")
        self.type("pass", "guess\n")
        self.sees("#refusal", "tidelock pass")
        self.assertEqual(self.texts("main"), [])

        self.type("pass", runners + "\n")
        self.sees("#viewer", "runners · may read machine/")
        eventually(lambda: self.texts("#leases td:first-child") == ["machine/7"])
        self.sees("#busiest-note", "Only an operator")
        self.type("prefix", "pay")
        self.sees("#search-note", "no right to read")

        self.must("revoke-principal", "runners")
        self.sees("h2", "Show your pass")
