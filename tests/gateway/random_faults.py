"""Overlapping faults of random processes, within the limits of P1."""

import random
import signal
import time

from harness.cluster import ARBITRATOR


class RandomFaults:
    """One round of faults on a healthy, partitionable cluster."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._killed_ids = []

    def start_faults(self):
        """Spare one node of each group. The faults are close enough to interrupt view changes."""
        targets = [ARBITRATOR] + [node_id for group in self._cluster.groups
                                  for node_id in random.sample(group, len(group) - 1)]
        for node_id in random.sample(targets, random.randint(1, len(targets))):
            self._inject_fault([self._kill_node, self._pause_node, self._block_links], node_id)
            time.sleep(random.choice([0, 0.002, 0.04]))

    def disturb_rejoins(self):
        """Restart the killed processes, while any process may pause or lose links."""
        for _ in range(4):
            time.sleep(random.uniform(0, 0.3))
            if self._killed_ids:
                self._cluster.start_nodes(self._killed_ids.pop())
            running_ids = set(self._cluster.process_ids) - set(self._killed_ids)
            self._inject_fault([self._pause_node, self._resume_node, self._block_links],
                               random.choice(list(running_ids)))

    def end_faults(self):
        self._cluster.network.heal()
        self._cluster.start_nodes(*self._killed_ids)
        self._cluster.send_signal(signal.SIGCONT, *self._cluster.process_ids)

    def _inject_fault(self, faults, node_id):
        fault = random.choice(faults)
        print(f"{time.time():.3f} {fault.__name__} {node_id}")
        fault(node_id)

    def _kill_node(self, node_id):
        self._cluster.kill_nodes(node_id)
        self._killed_ids.append(node_id)

    def _pause_node(self, node_id):
        self._cluster.send_signal(signal.SIGSTOP, node_id)

    def _resume_node(self, node_id):
        self._cluster.send_signal(signal.SIGCONT, node_id)

    def _block_links(self, node_id):
        """Replace the blocked links with most of the one-way links of `node_id`."""
        self._cluster.network.block_links(
            [link for other in self._cluster.process_ids if other != node_id
             for link in ((node_id, other), (other, node_id)) if random.random() < 0.8])
