"""Runs the variants of a scenario alternately, and formats the results."""

import contextlib
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from targets.environment import Environment, MeasurementError

Metrics = dict[str, float]
Round = dict[str, Metrics]  # By variant.
Variants = dict[str, Callable[[], Metrics]]
Aggregate = Callable[[list[float]], float]

BASELINE_PREFIX = "baseline-"


class BusyHostError(MeasurementError):
    """No attempt of a run counts. `metrics` are reported, under names that have no goal."""

    def __init__(self, message: str, metrics: Metrics) -> None:
        super().__init__(message)
        self.metrics = metrics


def get_metric(variant: str, metric: str, runs: Round) -> float:
    return runs[variant][metric]


@dataclass(frozen=True)
class Goal:
    name: str
    compute_value: Callable[[Round], float]
    comparison: str  # "<=" or ">="
    limit: float
    aggregate: Aggregate = statistics.median  # Of the rounds.

    def is_met(self, values: list[float]) -> bool:
        value = self.aggregate(values)
        return value <= self.limit if self.comparison == "<=" else value >= self.limit


@dataclass
class Scenario:
    variants: Variants = field(default_factory=dict)
    goals: list[Goal] = field(default_factory=list)
    # By row: a verdict that depends on the values of several rows.
    judges: dict[str, Callable[[dict[str, list[float]]], str]] = field(default_factory=dict)
    # Rows to which each run adds several values, such as one per resize.
    samples: dict[str, list[float]] = field(default_factory=dict)
    # The variants that a baseline shares instead of repeating them, such as other programs.
    references: set[str] = field(default_factory=set)
    # The variants that run only in the first round, because they are long.
    single_runs: set[str] = field(default_factory=set)

    def add_reference(self, name: str, run_variant: Callable[[], Metrics]) -> None:
        self.variants[name] = run_variant
        self.references.add(name)

    def limit_variant(
        self,
        variant: str,
        metric: str,
        comparison: str,
        limit: float,
        aggregate: Aggregate = statistics.median,
    ) -> None:
        """Adds a goal that applies if `variant` reports `metric`."""
        get_value = partial(get_metric, variant, metric)
        self.goals.append(Goal(f"{variant} {metric}", get_value, comparison, limit, aggregate))

    def limit_metric(
        self, metric: str, comparison: str, limit: float, aggregate: Aggregate = statistics.median
    ) -> None:
        """Adds a goal for each variant; it applies to those that report `metric`."""
        for name in self.variants:
            self.limit_variant(name, metric, comparison, limit, aggregate)

    def require_ratio(self, metric: str, numerator: str, denominator: str, minimum: float) -> None:
        def compute_ratio(runs: Round) -> float:
            return runs[numerator][metric] / runs[denominator][metric]

        self.goals.append(Goal(f"{numerator}/{denominator}", compute_ratio, ">=", minimum))


@dataclass
class ScenarioResult:
    values: dict[str, list[float]] = field(default_factory=dict)  # By row.
    verdicts: dict[str, str] = field(default_factory=dict)  # Of the rows that have a goal.
    failures: list[str] = field(default_factory=list)

    def format_rows(self) -> str:
        lines = []
        for name in sorted(self.values, key=lambda name: name in self.verdicts):
            values = self.values[name]
            text = format_number(statistics.median(values))
            if min(values) != max(values):
                text += f" ({format_number(min(values))}..{format_number(max(values))})"
            lines.append(f" {name} {text} {self.verdicts.get(name, '')}".rstrip())
        return "\n".join(lines + [f" FAILED {failure[:200]}" for failure in self.failures[:2]])

    def format_verdict(self) -> str:
        met_count = sum(verdict.endswith("met") for verdict in self.verdicts.values())
        return f"{met_count} of {len(self.verdicts)} goals met, {len(self.failures)} runs failed"


def format_number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


@dataclass
class Build:
    """A scenario with the environment for which it was defined."""

    prefix: str  # Of its rows and files: empty, or BASELINE_PREFIX.
    environment: Environment
    scenario: Scenario


def run_round(
    target: str, builds: list[Build], round_number: int, result: ScenarioResult
) -> Metrics:
    runs: Round = {}
    for variant in builds[0].scenario.variants:
        if round_number > 1 and variant in builds[0].scenario.single_runs:
            continue
        for build in builds[:1] if variant in builds[0].scenario.references else builds:
            run_name = f"{target}-{build.prefix}{variant}-{round_number}"
            build.environment.run_name = run_name
            print(f"=== {run_name}", file=sys.stderr)
            try:
                runs[build.prefix + variant] = build.scenario.variants[variant]()
                print(f"=== {run_name}: {runs[build.prefix + variant]}", file=sys.stderr)
            except (MeasurementError, OSError) as error:
                result.failures.append(f"{run_name}: {error}")
                if isinstance(error, BusyHostError):
                    runs[build.prefix + variant] = error.metrics
    rows = {f"{name} {metric}": runs[name][metric] for name in runs for metric in runs[name]}
    baseline_runs = {
        name.removeprefix(BASELINE_PREFIX): metrics
        for name, metrics in runs.items()
        if name.startswith(BASELINE_PREFIX) or name in builds[0].scenario.references
    }
    for build, build_runs in zip(builds, (runs, baseline_runs), strict=False):
        for goal in build.scenario.goals:
            with contextlib.suppress(KeyError):  # The variant failed or was not selected.
                rows[build.prefix + goal.name] = goal.compute_value(build_runs)
    return rows


def run_scenario(target: str, builds: list[Build], round_count: int) -> ScenarioResult:
    """Only the first of `builds` gets verdicts. A second one is the baseline."""
    result = ScenarioResult()
    for round_number in range(1, round_count + 1):
        for name, value in run_round(target, builds, round_number, result).items():
            result.values.setdefault(name, []).append(value)
    for build in builds:
        for name, values in build.scenario.samples.items():
            result.values[build.prefix + name] = values
    for name, judge_rows in builds[0].scenario.judges.items():
        if name in result.values:
            result.verdicts[name] = judge_rows(result.values)
    for goal in builds[0].scenario.goals:
        if goal.name in result.values:
            outcome = "met" if goal.is_met(result.values[goal.name]) else "MISSED"
            result.verdicts[goal.name] = f"{goal.comparison}{goal.limit:g} {outcome}"
    return result
