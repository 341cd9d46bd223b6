#!/usr/bin/python3
"""Simulates which packages an unseen job enters before its budget has paid for them.

See ../unseen-jobs.md. Sizes are in MB of content, and fetches take no time.
"""

import dataclasses
import math
import random
import statistics
from collections.abc import Callable

JOB_FILE_COUNT = 190_000
USED_FRACTION = 0.9

# The position of each package that a job enters, as a fraction of the job.
Job = dict[int, float]


@dataclasses.dataclass
class Policy:
    # From a package's positions in the traces that hold it, and the number of all traces.
    get_rate: Callable[[list[float], int], float]
    entry_mb: float
    waste_ratio: float
    # From the fraction of the traced bytes that are taken.
    get_proven_fraction: Callable[[float], float]


def draw_size(generator: random.Random, mean: float, sigma: float) -> float:
    return generator.lognormvariate(math.log(mean) - sigma * sigma / 2, sigma)


def draw_job(generator: random.Random, file_counts: list[int], ranks: list[int]) -> Job:
    job: Job = {}
    read_count = 0.0
    for index in sorted(range(len(ranks)), key=lambda item: generator.expovariate(1 / ranks[item])):
        if read_count <= JOB_FILE_COUNT:
            job[index] = read_count / JOB_FILE_COUNT
        read_count += 0.855 * file_counts[index]
    return job


def simulate_job(seed: int, tree_file_count: int, policy: Policy) -> tuple[int, float]:
    """Returns the number and the size of the packages that are loaded on entry."""
    generator = random.Random(seed)
    file_counts: list[int] = []
    while sum(file_counts) < tree_file_count:
        file_counts.append(max(1, int(draw_size(generator, 250, 1.2))))
    sizes = [0.009 * count + sum(draw_size(generator, 6, 1) for _ in range(count)
                                 if generator.random() < 0.001) for count in file_counts]
    ranks = [1 + generator.randrange(len(sizes)) for _ in sizes]
    job, *traces = (draw_job(generator, file_counts, ranks) for _ in range(3))
    priorities = {
        index: policy.get_rate(positions, len(traces)) * (1 + policy.entry_mb / size)
        for index, size in enumerate(sizes)
        if (positions := [trace[index] for trace in traces if index in trace])}
    queue = sorted(priorities, key=priorities.__getitem__)
    total_mb = sum(sizes[index] for index in queue)
    proven_fractions: dict[int, float] = {}
    entered_sizes = []
    taken_mb = used_mb = 0.0
    for index in job:
        while queue and taken_mb - used_mb < 96 + policy.waste_ratio * used_mb:
            if (package := queue.pop()) not in proven_fractions:
                proven_fractions[package] = policy.get_proven_fraction(taken_mb / total_mb)
                taken_mb += sizes[package]
        if index not in proven_fractions:
            proven_fractions[index] = 1
            taken_mb += sizes[index]
            entered_sizes.append(sizes[index])
        # The kernel's reports prove most small files without a checkpoint.
        used_mb += USED_FRACTION * max(0.006 * file_counts[index],
                                       proven_fractions[index] * sizes[index])
    return len(entered_sizes), sum(entered_sizes)


def sum_weights(positions: list[float], _: int) -> float:
    return sum(1 / (0.25 + position) for position in positions)


def estimate_rate(positions: list[float], trace_count: int) -> float:
    return len(positions) / (
        0.02 * trace_count + sum(positions) + 1.5 * (trace_count - len(positions)))


POLICIES = {
    "0.5.0": Policy(sum_weights, 8, 0.85, lambda _: 0.55),
    "and a ratio of 0.95": Policy(sum_weights, 8, 0.95, lambda _: 0.55),
    "and proofs for the first 60%": Policy(sum_weights, 8, 0.95, lambda taken: taken < 0.6),
    "and the rate of entries": Policy(estimate_rate, 4, 0.95, lambda taken: taken < 0.6),
}

if __name__ == "__main__":
    for file_count in (237_500, 400_000):
        for name, policy in POLICIES.items():
            counts, entered_mbs = zip(*(simulate_job(seed, file_count, policy)
                                        for seed in range(8)))
            print(f"{file_count} files, {name}: {statistics.mean(counts):.0f} entries, "
                  f"{statistics.mean(entered_mbs):.0f} MB")
