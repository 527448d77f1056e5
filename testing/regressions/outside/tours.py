# soak: both_of_the_readmes_tours_print_what_it_shows
"""Types both of the README's tours, on the networks of full size that it starts.

Each line that the README shows must be printed, apart from its heights. A reader takes a moment
between two commands, so one that only reads is repeated for ten seconds.
"""

import os
import re
import shlex
from pathlib import Path

from fixture import Network, execute, expect, main, say, until, within

README = (Path(os.environ["TIDEWATER_SOURCE"]) / "README.md").read_text()


def examples(language, prompt):
    """Each command of the blocks in `language`, as its prompt's groups, with the lines below it."""
    for block in re.findall(rf"(?s)```{language}\n(.*?)```", README):
        for command, below in re.findall(r"(?m)^(\S*[$>] .*)\n((?:(?!\$ ).*\n)*)", block):
            yield re.fullmatch(prompt, command).groups(), below.splitlines()


def expect_lines(command, run, lines, is_reading):
    def pattern(line):
        return re.sub(r"(?<=height\\ )\d+", r"\\d+", re.escape(line.rstrip().removesuffix("...")))

    def is_shown():
        nonlocal text
        text = run().text
        return all(re.search(pattern(it), text) for it in lines)

    text = ""
    expect(within(10 * is_reading, is_shown), f"P245: `{command}` prints {text}, and not {lines}")
    say(command, f"\n{text}")


def check():
    # The tours get the archives that a reader gets.
    os.environ.pop("TIDEWATER_ARCHIVES", None)
    net = Network()
    net.up()
    for (command,), lines in examples("console", r"\$ tidewater (.*)"):
        words = shlex.split(command)
        is_reading = words[0] in ("status", "statement", "health")
        expect_lines(command, lambda it=words: net.run(*it, check=False), lines, is_reading)
    net.down()

    net.spawn(*re.search(r"```sh\ntidewater (up .*)", README)[1].split(), name="databases")

    def printed():
        text = "".join(it.read_text() for it in net.root.glob("databases.*"))
        return len(found := re.findall(r"psql .*", text)) == 2 and found

    shells = dict(zip(["london", "frankfurt"], until("the `psql` commands", printed), strict=True))
    for (name, query), lines in examples("psql", r"(\w+)=> (.*)"):

        def run(name=name, query=query):
            return execute(*shlex.split(shells[name]), input=query, cwd=net.root, check=False)

        expect_lines(query, run, lines, ".pay(" not in query)


main(check)
