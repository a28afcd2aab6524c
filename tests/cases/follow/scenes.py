"""Many small moves between one source and one target, each in a database of its own."""
from rig import *

ROLES = "create role app; create role boss; create role dev"


def sides():
    source, target = Postgres(), Baton()
    for side in source, target:
        ask(side.url, ROLES)
    return source, target


def scenes(count):
    source, target = sides()
    for number in range(count):
        for side in source, target:
            ask(side.url, f"create database d{number}")
        ours, theirs = source.server + f"d{number}", target.server + f"d{number}"
        yield ours, theirs, Move(ours, theirs, name=f"follow{number}")


def source_only(base, changes):
    """Each is DDL from before the move, DDL that then runs only on the source, and a query that shows it."""
    missed = []
    for (before, later, *probe), (ours, theirs, move) in zip(changes, scenes(len(changes))):
        ask(ours, base + before)
        move.must_follow()
        for url in (ours, theirs)[:1 + CONTROL]:
            ask(url, later)
        if move.run("--finish", "--no-way-back")[0]:
            answers = [ask(url, *probe) for url in (ours, theirs)]
            if answers[0] != answers[1]:
                missed.append(f"{later}: the source gives {answers[0]}, and the target {answers[1]}")
    finish(int(bool(missed)), f"--finish succeeded over {len(missed)} of {len(changes)} differences\n" + "\n".join(missed))


def way_back(schema):
    """Returns the old database, Baton, the way back, and what the cut-over said."""
    (old, new, move), = scenes(1)
    ask(old, schema)
    move.must_follow()
    is_done, said = move.run("--finish")
    if not is_done:
        finish(2, "the set-up failed: " + brief(said))
    return old, new, Move(new, old, name="back"), said
