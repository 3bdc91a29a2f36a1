"""Partitions between processes of one network namespace, by nftables.

Each process runs under its own group id, which marks the connections that it opens. The other end of a
connection is known from its port. The workload's connections are unmarked and never dropped.
"""

import subprocess

FIRST_GROUP_ID = 50000


class Network:
    def __init__(self, cluster):
        self.group_ids = {name: FIRST_GROUP_ID + index for index, name in enumerate(cluster.list_names())}
        self._ports = {
            process.name: [address.rpartition(":")[2] for address in process.addresses]
            for process in cluster.processes
        }
        self._rules = {}
        marks = "\n".join(
            f"meta skgid {mark} ct state new ct mark set {mark}" for mark in self.group_ids.values()
        )
        run_nft(
            "table inet faults {\n"
            f"chain outgoing {{ type filter hook output priority 0;\n{marks}\n}}\n"
            "chain incoming { type filter hook input priority 0; }\n}"
        )

    def drop_packets(self, fault_id, senders, receivers):
        """Drop every packet from `senders` to `receivers`, whichever side has opened the connection."""
        self.drop_requests(fault_id, senders, receivers)
        self._add_rule(fault_id, receivers, "ct direction reply tcp sport", senders)

    def drop_requests(self, fault_id, callers, servers):
        """Drop what `callers` send on their own connections. `servers` can still call them."""
        self._add_rule(fault_id, callers, "ct direction original tcp dport", servers)

    def heal(self, fault_id):
        self._rules.pop(fault_id, None)
        self._apply_rules()

    def _add_rule(self, fault_id, callers, port_match, servers):
        marks = ", ".join(str(self.group_ids[name]) for name in callers)
        ports = ", ".join(port for name in servers for port in self._ports[name])
        self._rules.setdefault(fault_id, []).append(f"ct mark {{ {marks} }} {port_match} {{ {ports} }} drop")
        self._apply_rules()

    def _apply_rules(self):
        additions = [
            f"add rule inet faults incoming {rule}" for rules in self._rules.values() for rule in rules
        ]
        run_nft("\n".join(["flush chain inet faults incoming", *additions]))


def run_nft(script):
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)
