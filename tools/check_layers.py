"""Checks that each module under SOURCE_DIRECTORY includes only modules of lower layers."""

import argparse
import re
import sys
from collections.abc import Iterator
from pathlib import Path

# Lowest layer first. Modules of one layer do not include each other.
LAYERS = [
    ["base"],
    ["platform"],
    ["layout", "storage", "locks", "protocol"],
    ["latency"],
    ["registry"],
    ["pool"],
    ["access", "sizing", "history"],
    ["wal", "pacing", "volumes"],
    ["warm_up"],
    ["resize", "checkpoint", "recovery"],
    ["store"],
    ["library", "client"],
    ["replication"],
    ["server", "offline"],
    ["supervisor"],
    ["bench", "fleet"],
    ["cli"],
]
LAYER_INDEXES = {module: index for index, layer in enumerate(LAYERS) for module in layer}
# The library runs inside users' processes, which never coordinate a resize or write to disk.
FORBIDDEN_DEPENDENCIES = {
    ("library", name) for name in ("wal", "resize", "checkpoint", "recovery", "store")
}
INCLUDE_PATTERN = re.compile(r'\s*#\s*include\s+["<](?:\.\./)*(\w+)/')


def is_allowed_dependency(module: str, dependency: str) -> bool:
    if dependency == module or dependency not in LAYER_INDEXES:
        return True
    is_lower = LAYER_INDEXES[dependency] < LAYER_INDEXES[module]
    return is_lower and (module, dependency) not in FORBIDDEN_DEPENDENCIES


def find_violations(source_directory: Path) -> Iterator[str]:
    for path in sorted([*source_directory.rglob("*.cc"), *source_directory.rglob("*.h")]):
        module = path.relative_to(source_directory).parts[0]
        if module not in LAYER_INDEXES:
            yield f"{path}: module {module} has no layer; add it to LAYERS in check_layers.py"
            continue
        for line_number, line in enumerate(path.read_text().splitlines(), start=1):
            match = INCLUDE_PATTERN.match(line)
            if match and not is_allowed_dependency(module, match[1]):
                yield f"{path}:{line_number}: module {module} must not include module {match[1]}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source_directory", type=Path)
    violations = list(find_violations(parser.parse_args().source_directory))
    for violation in violations:
        print(violation, file=sys.stderr)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
