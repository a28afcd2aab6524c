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
