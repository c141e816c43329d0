"""N1, N10: what each release told its users to write, taken from git, runs on this code."""

import re
import subprocess
from pathlib import Path

import scheduling_test
from running import PROGRAM, ROOT, Running

RELEASES = {
    "0.2.0": "2b3d9dcdbe29280baf78e47794bd7100084a2162",
    "0.3.0": "3615f9247b82b8c0f140e6ad58f5d6a0987b6812",
    "0.4.0": "8d0132869799a3a2d80cc9f44ab915665a5ef230",
    "0.5.0": "9f0c80d8ad39e7d70d72c3fbae4382179762908b",
}
BUILD = Path(PROGRAM).parent


def unpack(release, folder):
    """This needs a clone with its history."""
    tar = subprocess.check_output(["git", "archive", f"--prefix={release}/", RELEASES[release],
                                   "README.md", "docs", "examples", "include"], cwd=ROOT)
    subprocess.run(["tar", "-x"], input=tar, cwd=folder, check=True)
    return folder / release


def blocks(document, language):
    return re.findall(rf"(?ms)^```{language}\n(.*?)^```", document.read_text())


class Released(Running):
    def shell(self, script):
        ran = subprocess.run(["bash", "-ec", script], cwd=self.folder, env=self.environment, text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=600)
        self.assertEqual(ran.returncode, 0, f"{script}\n{ran.stdout}")
        return ran.stdout


class Scripts(Released):
    def test_the_readmes_commands_do_what_their_comments_say(self):
        for release in RELEASES:
            script = blocks(unpack(release, self.folder) / "README.md", "sh")[1]
            self.assertIn("refused", script)
            for line in script.replace("printer", f"printer-{release}").splitlines():
                self.must("wait-healthy")
                command = line.partition("#")[0].replace("build/tidelock", PROGRAM)
                self.shell(f"set +e; {command}; test $? = {int('refused' in line)}")

    def test_the_manuals_session_prints_its_fields_in_their_order(self):
        for release in RELEASES:
            session = blocks(unpack(release, self.folder) / "docs/use.md", "console")[0]
            steps, handle = re.findall(r"(?m)^\$ tidelock (.*)\n([^$]*)", session), ""
            self.assertEqual(len(steps), 3)
            for words, shown in steps:
                output = self.shell(f"{PROGRAM} {re.sub(r'[0-9]+-[0-9a-f]+', handle, words)} || test $? = 1")
                fields = [re.sub(r"=\d{4,}.*", r"=\\S+", re.escape(word)) for word in shown.split()]
                self.assertRegex(output, r"^" + r"\s+(?:\S+\s+)*?".join(fields))  # A line may gain fields.
                handle = handle or re.search(r"handle=(\S+)", output)[1]


class Programs(Released):
    def test_the_cpp_examples_build_and_run_with_this_library(self):
        self.shell(f"cmake --install {BUILD}/src/api --component library --prefix here;"
                   f"cmake --install {BUILD}/src/capi --component c-library --prefix here")
        for release in RELEASES:
            source = unpack(release, self.folder)
            self.shell(f"cmake -S {source}/examples -B {source}/out -G Ninja -DCMAKE_PREFIX_PATH=$PWD/here;"
                       f"ninja -C {source}/out -j 1 gang fenced_store")
            self.assertRegex(self.shell(f"{source}/out/gang tidelock.toml"),
                             "(?s)training is done on machine/3.*rendering is done on machine/3.*resigned")
            self.assertRegex(self.shell(f"{source}/out/fenced_store tidelock.toml"),
                             "(?s)Without the check.*CORRUPTED.*With the check.*rejected.*intact")


class CProgramsOf03(Released):
    release = "0.3.0"

    def test_the_c_example_built_with_its_own_header_runs_with_this_library(self):
        source = unpack(self.release, self.folder)
        self.shell(f"cc -I {source}/include {source}/examples/runner.c -o runner {BUILD}/libtidelock-c.so.1")
        self.assertRegex(self.shell(f"LD_LIBRARY_PATH={BUILD} ./runner tidelock.toml"),
                         r"(?s)(holds machine/[0-3] with token \d+\n){4}.*released 4")

    def test_the_c_header_keeps_every_function_constant_and_field(self):
        source = unpack(self.release, self.folder)
        header = re.sub(r"(?s)/\*.*?\*/", "", (source / "include/tidelock/tidelock.h").read_text())
        # The compiler refuses a second declaration that differs, and the linker a function that is gone.
        functions = re.findall(r"(?m)^((?!typedef)[a-z][^;{(\n]*\b(tidelock_\w+)\([^;]*;)", header)
        values = re.findall(r"(?m)^  (TIDELOCK_\w+)", header) + re.findall(r"#define (\w+) +\w", header)
        for body, name in re.findall(r"(?s)typedef struct \w+ \{(.*?)\} (\w+);", header):
            for field in re.findall(r"(\w+)(?:\)\([^)]*\)|\[\w+\])?;", body):
                values += [f"offsetof({name}, {field})", f"sizeof((({name}*)0)->{field})"]
            # Any other struct is in an array, is passed by value or is the caller's memory.
            if name != "tidelock_result" and not re.match(r"\s*size_t \w*size;", body):
                values.append(f"sizeof({name})")
        self.assertGreater(min(len(functions), len(values)), 50)
        (self.folder / "abi.c").write_text("\n".join([
            "#include <stdio.h>", "#include <tidelock/tidelock.h>", *(whole for whole, _ in functions),
            "void* functions[] = {", *(f"{name}," for _, name in functions), "};", "int main(void) {",
            *(f'printf("{value} %lld\\n", (long long){value});' for value in values), "}"]))
        then, now = (self.shell(f"cc -I {tree}/include abi.c -o abi {BUILD}/libtidelock-c.so.1; LD_LIBRARY_PATH={BUILD} ./abi")
                     for tree in (source, ROOT))
        self.assertEqual(then, now)


class CProgramsOf04(CProgramsOf03):
    release = "0.4.0"


class CProgramsOf05(CProgramsOf03):
    release = "0.5.0"


class PythonExamplesOf03(scheduling_test.Scheduling):
    release = "0.3.0"

    def setUp(self):
        super().setUp()
        self.examples = unpack(self.release, self.folder) / "examples"


class PythonExamplesOf04(PythonExamplesOf03):
    release = "0.4.0"


class PythonExamplesOf05(PythonExamplesOf03):
    release = "0.5.0"
