"""The planted bugs of the simulation and of the map's tests still apply to the sources."""

from consensus import run_mutants as consensus_mutants
from simulation.run_mutants import MUTANTS, ROOT_DIRECTORY
from unit.store.run_map_mutants import MAP_MUTANTS


def test_each_mutant_matches_its_source_once():
    assert [
        name
        for name, (relative_path, original, _) in (MUTANTS | MAP_MUTANTS).items()
        if (ROOT_DIRECTORY / "src" / relative_path).read_text().count(original) != 1
    ] == []


def test_each_consensus_mutant_matches_its_source_once():
    directory = ROOT_DIRECTORY / consensus_mutants.SOURCE_DIRECTORY
    assert [
        name
        for name, (file_name, original, _) in consensus_mutants.MUTANTS.items()
        if (directory / file_name).read_text().count(original) != 1
    ] == []
