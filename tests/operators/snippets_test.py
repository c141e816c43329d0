"""The manual's examples for the libraries, run from its own text. Each language supplies the functions
that the examples leave to the reader. tests/clients/run runs those in Go and Java."""

import os
import subprocess
import sys
from pathlib import Path

from manual_test import blocks
from running import PROGRAM, ROOT, Running

BUILD = Path(PROGRAM).parent


class Snippets(Running):
    def setUp(self):
        super().setUp()
        (self.folder / "local").symlink_to(".")
        self.must("add-space", "jobs")
        self.must("set-principal", "default", "--admin", "jobs")
        # The examples that watch need changes.
        self.spawn("-c", f"while sleep 0.2; do {PROGRAM} acquire machine/other --ttl 100ms;"
                   f" {PROGRAM} put-record jobs job/other queued; done", program="sh")

    def shell(self, script):
        ran = subprocess.run(["bash", "-ec", script], cwd=self.folder, env=self.environment, text=True,
                             capture_output=True, timeout=600)
        self.assertEqual(ran.returncode, 0, ran.stdout + ran.stderr)
        return ran.stdout.split()

    def record(self):
        return self.must("get-record", "jobs", "job/17", "--raw")


class Python(Snippets):
    SCOPE = '''
import ast, asyncio, math, random, tidelock
from pathlib import Path

class Once:
    asked = False
    def __bool__(self):
        first, self.asked = not self.asked, True
        return first

def do_some_work(token):
    print("worked")
    return asyncio.sleep(0) if is_async else None

async def run(text, **names):
    global is_async
    is_async, once = "await" in text, Once()
    names = globals() | names | {"work_remains": lambda: once, "restarting": lambda: not once, "running": once}
    running = eval(compile(text, "example", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT), names)
    await (running or asyncio.sleep(0))

async def main(examples):
    async with tidelock.AsyncClient() as other:
        for text in examples:
            await run(text, lease=await other.acquire("pool", ttl=60) if "open_pool" in text else None)

rebuild = refresh = lambda names: print("mirrored")
open_pool = lambda: asyncio.sleep(0)
free, names = [f"free/{i}" for i in range(99)], ["one", "two"]
with tidelock.Client() as client, client.campaign("leader", ttl=60) as term:
    asyncio.run(main(EXAMPLES))
'''

    def test_each_runs(self):
        examples = [block.replace("/var/lib/runner/", "") for page in ("python.md", "scheduling.md", "testing.md")
                    for block in blocks(page, "python")]
        (self.folder / "examples.py").write_text(f"EXAMPLES = {examples!r}\n{self.SCOPE}")
        printed = self.shell(f"PYTHONPATH={BUILD}/python {sys.executable} -B examples.py")
        self.assertEqual(printed.count("worked"), 3)
        self.assertIn("mirrored", printed)
        self.assertIn("b'job/other'", printed)
        self.assertEqual(self.record(), "running")
        self.assertTrue((self.folder / "machine-7").read_text().endswith("-saved"))


class Compiled(Snippets):
    def build_and_run(self, page, folder, component):
        """By the page's own command."""
        (command,) = blocks(page, "sh")
        return self.shell(f"cmake --install {BUILD}/src/{folder} --component {component} --prefix here >&2\n"
                          f"export PKG_CONFIG_PATH=here/lib/pkgconfig LD_LIBRARY_PATH=here/lib\n{command}./a.out")


class C(Compiled):
    def test_each_runs(self):
        hold, keep = blocks("c.md", "c")
        include, throwaway = blocks("testing.md", "c")[0].split("\n", 1)
        (self.folder / "mine.c").write_text(f"""
            #include <stdio.h>
            #include <tidelock/tidelock.h>
            {include}
            static int complain(const char* why) {{ return puts(why); }}
            static bool work_remains(void) {{ static int asked; return asked++ == 0; }}
            static void do_some_work(uint64_t token) {{ puts("worked"); }}
            int main(void) {{
              {{ {hold} }}
              tidelock_client* client = tidelock_open(NULL, NULL, 0);
              {{ {keep} }}
              {{ {throwaway} }}
            }}""")
        self.assertEqual(self.build_and_run("c.md", "capi", "c-library"), ["worked"])
        self.assertEqual(self.record(), "queued")


class Cpp(Compiled):
    def test_each_runs(self):
        self.must("put-record", "jobs", "job/17", "queued")
        examples = [block for page in ("../README.md", "cpp.md", "gangs.md") for block in blocks(page, "cpp")]
        runs = "".join(f"try {{ [&] {{ {block} }}(); }} catch (Enough) {{}}\n" for block in examples)
        (self.folder / "mine.cc").write_text(f"""
            #include <tidelock/client.h>
            #include <iostream>
            using namespace std::chrono_literals;
            using namespace tidelock;
            struct Enough {{}};
            void say(std::string word) {{ std::cout << word << std::endl; throw Enough{{}}; }}
            void complain(std::string why) {{ say(why); }}
            bool work_remains() {{ return true; }}
            bool done() {{ return false; }}
            bool running = true, stopping = false;
            void do_some_work(Token) {{ say("worked"); }}
            void schedule_some_jobs(Token) {{ say("led"); }}
            void apply(const Change&) {{ say("watched"); }}
            void apply(const Record&) {{ say("recorded"); }}
            void rebuild(const auto&) {{ say("mirrored"); }}
            void refresh(const auto&) {{ say("mirrored"); }}
            void start_task(std::string machine, Token) {{ std::cout << machine << std::endl; }}
            void supervise() {{ say("supervised"); }}
            int main() {{
              Client client(ClientOptions{{}});
              std::vector<std::string> machines{{"one", "two"}};
              {runs}
            }}""")
        self.assertEqual(self.build_and_run("cpp.md", "api", "library"),
                         "worked worked led watched mirrored recorded one two supervised".split())
        self.assertEqual(self.record(), "running")


class Go(Snippets):
    def test_each_runs_but_for_client_go(self):
        hold, keep, _ = blocks("go.md", "go")
        (self.folder / "mine_test.go").write_text(f"""package mine
            import ("context"; "fmt"; "testing"; "time"; "tidelock"; "tidelock/tidelocktest")
            var ctx = context.Background()
            func work(context.Context, tidelock.Token) error {{ _, err := fmt.Println("worked"); return err }}
            func hold() error {{ {hold} }}
            func keep(client *tidelock.Client, term *tidelock.Lease) error {{ {keep} return err }}
            func check(err error) {{ if err != nil {{ panic(err) }} }}
            func TestThrowaway(t *testing.T) {{ {blocks("testing.md", "go")[0]} check(err); client.Close() }}
            func TestTheRest(t *testing.T) {{
                check(hold())
                client, err := tidelock.OpenFromEnvironment()
                check(err)
                term, err := client.Acquire(ctx, "leader", tidelock.Options{{TTL: time.Minute}})
                check(err)
                check(keep(client, term))
            }}""")
        printed = self.shell(f"(cd {ROOT}/clients/go; go test -vet=off -c -o {self.folder}/mine {self.folder}/mine_test.go); ./mine")
        self.assertEqual(printed, ["worked", "PASS"])
        self.assertEqual(self.record(), "running")


class Java(Snippets):
    def test_each_runs(self):
        hold, keep = blocks("java.md", "java")
        (self.folder / "Mine.java").write_text(f"""
            import java.net.URI; import java.nio.file.Path; import java.time.Duration; import tidelock.*;
            class Mine {{
              static class Job {{
                int steps;
                boolean hasMore() {{ return steps == 0; }}
                void step(long token) {{ steps++; System.out.println("worked"); }}
              }}
              static void apply(Object changes) {{ System.out.println("watched"); System.exit(0); }}
              public static void main(String[] arguments) throws Exception {{
                {blocks("testing.md", "java")[0]}
                Job job = new Job();
                {hold.replace("http://127.0.0.1:7481", self.announced["gateway"].rstrip("/"))}
                {keep}
              }}
            }}""")
        self.assertIn("CLASSPATH", os.environ)
        self.assertEqual(self.shell("java Mine.java"), ["worked", "watched"])
        self.assertEqual(self.record(), "running")
