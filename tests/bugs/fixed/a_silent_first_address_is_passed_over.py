"""Clients and commands use a name's second address, if packets to its first are lost."""

from named_nodes import NamedLab, silent_ipv6

lab = NamedLab()
silent_ipv6.set()
assert lab.decodes(), "a client keeps to the silent address"
assert lab.serve(), lab.states()
