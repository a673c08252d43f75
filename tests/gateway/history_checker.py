"""Checks a resolved history of history_recorder.py against docs/guarantees.md."""

import bisect
import collections
import graphlib
import itertools
import math

REFUSAL_NANOSECONDS = 3 * 10**9


class HistoryChecker:
    """`power_cut_times` has, for each total power loss, a time at which no node was running."""

    def __init__(self, records, lists, lost_epochs=(), splits=(), power_cut_times=()):
        self._records = {record["token"]: record for record in records}
        self._lists = collections.defaultdict(list, lists)
        self._lost_epochs = set(lost_epochs)
        self._splits = splits
        self._power_cut_times = power_cut_times
        self._applied_keys = collections.defaultdict(list)  # By token.
        for key, tokens in self._lists.items():
            for token in tokens:
                self._applied_keys[token].append(key)

    def find_violations(self):
        """Return pairs of a violation's name and its evidence."""
        violations = [("unknown token", token) for token in self._applied_keys
                      if token not in self._records]
        if violations:
            return violations
        for record in self._records.values():
            names = itertools.chain(self._check_result(record), self._check_durability(record),
                                    self._check_reads(record))
            violations += [(name, record) for name in names]
        return [*violations, *self._check_splits(), *self._check_order()]

    def _is_applied(self, record):
        return record["token"] in self._applied_keys

    def _is_lost(self, record):
        return record.get("epoch") in self._lost_epochs

    def _get_commit_deadline(self, record):
        return math.inf if record["result"] == "unknown" else record["end_time"]

    def _check_result(self, record):
        is_applied = self._is_applied(record)
        if is_applied and sorted(self._applied_keys[record["token"]]) != sorted(record["writes"]):
            yield "partial or repeated write"
        if record["result"] == "aborted" and is_applied:
            yield "false abort"
        if record["writes"] and set(record["outcomes"]) - {
                "committed" if is_applied else "aborted"}:
            yield "wrong outcome"

    def _check_durability(self, record):
        is_lost = self._is_lost(record)
        if record["result"] == "committed" and record["writes"]:
            may_be_lost = is_lost and self._power_cut_times and not record.get("was_durable")
            if not self._is_applied(record) and not may_be_lost:
                yield "lost commit"
        if (is_lost and self._is_applied(record)
                or record.get("durable_epoch") in self._lost_epochs):
            yield "wrong epoch status"

    def _list_foreign_reads(self, record):
        """Yield the key and the tokens of each read, without the transaction's own write."""
        for key, tokens, follows_own_write in record["reads"]:
            yield key, tokens[:-1] if follows_own_write else tokens

    def _check_reads(self, record):
        if any(follows_own_write and tokens[-1:] != [record["token"]]
               for _, tokens, follows_own_write in record["reads"]):
            yield "own write not read"
        for key, tokens in self._list_foreign_reads(record):
            surviving = self._find_surviving_prefix(key, tokens)
            if any(token in self._applied_keys for token in tokens[len(surviving):]):
                yield "read of a state that never existed"
            elif not all(self._may_read_lost_write(record, self._records[token])
                         for token in tokens[len(surviving):]):
                yield "read of an aborted write"
            elif any(self._get_commit_deadline(self._records[token]) < record["start_time"]
                     for token in self._lists[key][len(surviving):]):
                yield "stale read"

    def _find_surviving_prefix(self, key, tokens):
        pairs = zip(tokens, self._lists[key])
        return [token for token, _ in itertools.takewhile(lambda pair: pair[0] == pair[1], pairs)]

    def _may_read_lost_write(self, reader, writer):
        earlier_cuts = [time for time in self._power_cut_times if time < reader["start_time"]]
        return ((self._is_lost(writer) or writer["result"] == "unknown")
                and not self._is_applied(reader)
                and len(earlier_cuts) < len(self._power_cut_times)
                and all(time < writer["end_time"] for time in earlier_cuts))

    def _check_splits(self):
        """Each client is on its own side of a split."""
        for split in self._splits:
            served = {record["client"]: record for record in self._records.values()
                      if (record["result"] == "committed" or record["reads"])
                      and record["start_time"] > split.start_time + REFUSAL_NANOSECONDS
                      and record["end_time"] < split.end_time}
            if len(served) > 1:
                yield "both sides served", served
            yield from (("no refusal", record) for record in self._records.values()
                        if served and record["client"] not in served
                        and min(record["end_time"], split.end_time)
                        > max(record["start_time"], split.start_time) + REFUSAL_NANOSECONDS)
            commits = [record for record in self._records.values()
                       if record["result"] == "committed" and record["writes"]
                       and split.start_time < record["start_time"]
                       and record["end_time"] < split.end_time]
            for client in {record["client"] for record in commits}:
                own_commits = [record for record in commits if record["client"] == client]
                first_time = min(record["end_time"] for record in own_commits)
                last_time = max(record["start_time"] for record in own_commits)
                yield from (("both sides committed", record) for record in commits
                            if record["client"] != client and first_time < record["start_time"]
                            and record["end_time"] < last_time)

    def _list_dependencies(self):
        """Yield (earlier token, later token). An aborted transaction counts as a read-only one."""
        for tokens in self._lists.values():
            yield from itertools.pairwise(tokens)
        for token, record in self._records.items():
            for key, tokens in self._list_foreign_reads(record):
                surviving = self._find_surviving_prefix(key, tokens)
                yield from ((writer, token) for writer in surviving[-1:])
                yield from ((token, writer) for writer in self._lists[key][len(surviving):][:1]
                            if writer != token)

    def _list_real_time_edges(self, records):
        """Order `records` through a chain of their end times, in a linear number of edges."""
        end_times = sorted({self._get_commit_deadline(record) for record in records})
        yield from itertools.pairwise(end_times)
        for record in records:
            yield record["token"], self._get_commit_deadline(record)
            if index := bisect.bisect_left(end_times, record["start_time"]):
                yield end_times[index - 1], record["token"]

    def _check_order(self):
        dependencies = list(self._list_dependencies())
        strict_edges = [*dependencies, *self._list_real_time_edges(self._records.values())]
        for name, edges in (("not serializable", dependencies),
                            ("not strictly serializable", strict_edges)):
            graph = graphlib.TopologicalSorter()
            for earlier, later in edges:
                graph.add(later, earlier)
            try:
                graph.prepare()
            except graphlib.CycleError as error:
                yield name, [self._records[node] for node in error.args[1] if node in self._records]
                return
